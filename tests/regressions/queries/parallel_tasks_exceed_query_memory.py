"""A parallel report that joins a replicated table of 49,000 rows six times fails with 53200 under the smallest default query_memory_mb, although the serial plan succeeds.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: Q13, Q21. The manual allows 53200 above a transaction's share, but here only the choice of a parallel plan exceeds it.
Expected: The total, as with min_parallel_table_rows = 0. query_memory_mb is 512, the default on a small host, and work_mem has its default.
Got: 53200 on an idle cluster. Each hash table has about 10 MB. With four joins, some attempts fail.
Cause: src/sql/planner/scan_splitting.cc:116 lets each task build its own hash table of a side with up to 50,000 rows, whatever their size, and
    src/sql/executor/stage_tasks.cc:154 starts 8 tasks on a group, whatever memory it has. So the statement needs 8 times the memory of the
    serial plan, and no Serial Alternative takes over after 53200. Likewise, a task's input of up to 8 MiB (stage_tasks.cc:16) does not depend
    on work_mem: with query_memory_mb = 64 and work_mem = 4MB, two count(DISTINCT) over 50 groups of 2,000,000 rows fail only in parallel.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

from support import connect, fetch_value, run_reproduction, start_cluster

ENTRY_COUNT = 2_000_000
PARTY_COUNT = 49_000
ROLES = ["payer", "payee", "issuer", "acquirer", "processor", "guarantor"]


def reproduce(is_control):
    with start_cluster(coordinator_count=1, event_loop_count=1, query_memory_mb=512) as cluster, connect(cluster.urls[0]) as connection:
        connection.execute(f"CREATE TABLE entries (id bigint PRIMARY KEY, {', '.join(f'{role}_id int' for role in ROLES)})")
        connection.execute("CREATE TABLE parties (id int PRIMARY KEY, address text) DISTRIBUTE BY REPLICATION")
        connection.execute(f"INSERT INTO parties SELECT n, repeat('x', 100) FROM generate_series(0, {PARTY_COUNT - 1}) n")
        party_ids = ", ".join(f"(n + {index}) % {PARTY_COUNT}" for index in range(len(ROLES)))
        connection.execute(f"INSERT INTO entries SELECT n, {party_ids} FROM generate_series(1, {ENTRY_COUNT}) n")
        connection.execute("ANALYZE")
        if is_control:
            connection.execute("SET min_parallel_table_rows = 0")
        joins = " ".join(f"JOIN parties {role} ON {role}.id = {role}_id" for role in ROLES)
        addresses = ", ".join(f"{role}.address" for role in ROLES)
        try:
            row_count = fetch_value(connection, f"SELECT count(greatest({addresses})) FROM entries {joins}")
        except psycopg.errors.OutOfMemory as error:
            return [f"expected {ENTRY_COUNT}, got {error.sqlstate}: {error.diag.message_detail}"]
    return [] if row_count == ENTRY_COUNT else [f"expected {ENTRY_COUNT}, got {row_count}"]


run_reproduction(reproduce)
