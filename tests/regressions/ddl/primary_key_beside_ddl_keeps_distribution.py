"""Beside DDL on other objects, ADD PRIMARY KEY does not distribute an idle table by its key.

Severity: promise
Trigger: plain use
Promise: D13 (docs/locks.md: it "rewrites a table without writers" and "distributes it by the key")
Expected: the table is distributed by `id`, as when no other DDL runs.
Got: it stays distributed by its first column, so all its rows are on one group.
Cause: src/sql/ddl/online_build.cc:171 spends its three attempts on conflicts with any catalog
change, and takes them for writers. f3ce196 has a fix (journal/ddl-conflict-rule.md).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import concurrent.futures
import time

import operator_support
import support

MIGRATION_DURATION_S = 5


def replace_view_repeatedly(url, duration_s):
    deadline = time.monotonic() + duration_s
    with support.connect(url) as connection:
        while time.monotonic() < deadline:
            connection.execute(f"CREATE OR REPLACE VIEW other AS SELECT {time.monotonic()} AS x")
            time.sleep(0.01)


def reproduce(is_control):
    with (support.start_cluster(group_count=2, coordinator_count=1) as cluster,
          concurrent.futures.ThreadPoolExecutor() as executor):
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE payments (currency text, id int)",
            "INSERT INTO payments SELECT 'EUR', generate_series(1, 50000)"])
        migration = executor.submit(
            replace_view_repeatedly, url, 0 if is_control else MIGRATION_DURATION_S)
        time.sleep(0.5)
        operator_support.run_statements(url, ["ALTER TABLE payments ADD PRIMARY KEY (id)"])
        migration.result()
        row_counts = []
        with support.connect(url) as connection:
            for group in range(2):
                with connection.cursor().copy(f"COPY payments TO STDOUT (SHARD {group})") as copy:
                    row_counts.append(sum(1 for _ in copy.rows()))
        return [f"the groups have {row_counts} rows"] if 0 in row_counts else []


support.run_reproduction(reproduce)
