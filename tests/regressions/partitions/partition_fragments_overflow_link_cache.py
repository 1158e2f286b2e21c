"""Twenty different single-row UPDATEs on a table with 365 partitions run about 70 times slower than one, and delay all other transactions of the group by seconds.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: F8 (a table has up to 1,000 partitions); L14; L12
Expected: about the commit rate of one such statement, and a write to an unrelated table within 2 s.
Got: about 240 instead of 18,000 commits/s. With 600 clients, a write to an unrelated table takes 3 s. With 1,000 partitions, one statement that moves a row
  to another partition suffices: 100 clients get 20 commits/s and otherwise 53200, and the primary takes 1.5 GB with query_memory_mb = 512.
Cause: each write's fragment has the whole TableDefinition with a copy of every partition (StoredTable, src/sql/executor/stored_table.cc).
  GroupClient::DefineFragment() (src/coordinator/transaction/group_client.cc:93) clears all fragments of the link once they total 4 MiB. So most requests send their
  fragment again, ahead of all other requests of the link, and the primary decodes it on its event loop (src/sql/executor/fragment.cc:257). Neither copy is charged.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import re
import subprocess

import stress_support
import support

PARTITION_COUNT = 365
STATEMENT_COUNT = 20
CLIENT_COUNT = 600
MAX_LATENCY_S = 2


def measure_commit_rate(cluster, statement_count):
    command = ["pgbench", "--no-vacuum", f"--client={CLIENT_COUNT}", "--time=15", cluster.urls[0] + "?sslmode=disable"]
    for index in range(statement_count):
        path = cluster.directory / f"update_{index}.sql"
        path.write_text(f"\\set account random(1, 100000)\nUPDATE entries SET attribute_{index} = 1 WHERE account = :account AND day = 5;\n")
        command.insert(1, f"--file={path}")
    output = subprocess.run(command, text=True, capture_output=True, timeout=120).stdout
    return float(match[1]) if (match := re.search(r"^tps = ([\d.]+)", output, re.MULTILINE)) else 0


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE counters (id int PRIMARY KEY, value bigint); INSERT INTO counters VALUES (1, 0)")
        connection.execute("CREATE TABLE entries (account bigint, day int, amount bigint, reference text, PRIMARY KEY (account, day)) PARTITION BY RANGE (day)")
        for day in range(12 if is_control else PARTITION_COUNT):
            connection.execute(f"CREATE TABLE entries_{day} PARTITION OF entries FOR VALUES FROM ({day}) TO ({day + 1})")
        connection.execute("ALTER TABLE entries " + ", ".join(f"ADD attribute_{index} int" for index in range(STATEMENT_COUNT)))
        connection.execute("BEGIN; CREATE INDEX ON entries (reference); CREATE INDEX ON entries (amount); COMMIT")
        connection.execute("INSERT INTO entries SELECT account, 5, 1, 'reference' FROM generate_series(1, 100000) account")
        baseline_rate = measure_commit_rate(cluster, 1)
        probe = stress_support.LatencyProbe(cluster.urls[0], "UPDATE counters SET value = value + 1 WHERE id = 1")
        probe.start()
        rate = measure_commit_rate(cluster, STATEMENT_COUNT)
        violations = stress_support.find_oversized_nodes(cluster, 1000)
        if rate < baseline_rate / 5:
            violations.append(f"{rate:.0f} commits/s with {STATEMENT_COUNT} different statements, against {baseline_rate:.0f} with one")
        if probe.max_latency_s > MAX_LATENCY_S or probe.errors:
            violations.append(f"a write to an unrelated table took {probe.max_latency_s:.1f} s; errors={probe.errors[:1]}")
        return violations


support.run_reproduction(reproduce)
