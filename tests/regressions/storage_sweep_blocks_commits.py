"""If a transaction of over 512 MiB commits while the rows of a rolled back bulk INSERT are being swept, the group commits nothing until the whole sweep has ended.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: P5, L7, L14, L22
Expected: a single-row write after that commit takes at most one slice of the sweep (2 s here, with reads of 2 MB/s).
Got: after a commit of 520 MiB, a single-row UPDATE still waits after 20 s. After one of 200 MiB it does not wait.
Cause: src/datanode/group_state.cc:169-172 counts commits above the horizon as backlog whenever a job runs, and a sweep always has one running.
Both standbys then withhold their acknowledgements (src/datanode/data_node.cc:74, src/replication/replicated_log.cc:289), so the CleanupRecord that
would make the commit writable cannot commit. From 256 MiB on, the primary's prepares wait for the horizon in the same way (src/datanode/request.cc:128).
Repeats: 2 of 2 runs; control 0 of 2.
"""

import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, cache_size_mb=16, query_memory_mb=4096) as cluster:
        peak_rss = storage_support.start_memory_watchdog(cluster)
        url = cluster.urls[0]
        connection, writer = support.connect(url), support.connect(url, autocommit=False)
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        connection.execute("INSERT INTO entries SELECT n, md5(n || 'a') || md5(n || 'b') || md5(n || 'c') || md5(n || 'd') FROM generate_series(1, 600000) n")
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO documents SELECT generate_series(0, 520)")
        writer.execute(f"UPDATE documents SET body = repeat('x', 1 << 20) WHERE id BETWEEN 1 AND {200 if is_control else 520}")
        for name in storage_support.DATA_MEMBERS:
            faults.set_rule(name, "read", "*.sst", bytes_per_second=2e6)
        connection.execute("BEGIN; INSERT INTO entries SELECT (600000 + n) * (n % 2 * 2 - 1) FROM generate_series(1, 30000) n; ROLLBACK")
        writer.commit()
        time.sleep(0.5)
        duration_s, result = storage_support.measure_statement(url, "UPDATE documents SET body = 'y' WHERE id = 0", timeout_s=20)
        print(f"the write took {duration_s:.1f} s; peak RSS {peak_rss[0] >> 20} MiB")
        return [f"a single-row UPDATE gave {result!r} after {duration_s:.1f} s"] if duration_s > 10 else []


support.run_reproduction(reproduce)
