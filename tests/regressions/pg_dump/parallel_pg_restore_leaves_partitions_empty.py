"""pg_restore --jobs into Snapshard fails with 40001 if the dump has a partitioned table, and leaves partitions without their rows.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: C3; "`pg_restore --jobs` works" (CHANGELOG.md)
Expected: every partition is restored, as in PostgreSQL, and as the same tables are if they are not attached.
Got: "could not commit database transaction: could not serialize access due to a concurrent schema change", exit status 1, and a part of the rows.
  A dump from PostgreSQL fails in the same way.
Cause: each job truncates and loads a partition in one transaction. IsRedundantTruncate() (src/sql/ddl/ddl.cc:32) requires one affected table, but DDL on a
  partition also affects its parent. A partition can also have indexes by then, from the parent's key. So the transaction has DDL, and any other DDL aborts it.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
import upgrade_support

TABLE_NAMES = ["entries", "events"]
PARTITION_COUNT = 4
ROW_COUNT = 20000
ATTEMPT_COUNT = 3


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url, dump_file = cluster.urls[0], cluster.directory.parent / "dump"
        partition_names = []
        for name in TABLE_NAMES:
            operator_support.run_statements(url, [f"CREATE TABLE {name} (id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month)"])
            for month in range(PARTITION_COUNT):
                partition_names.append(f"{name}_{month}")
                clause = f"(LIKE {name} INCLUDING ALL)" if is_control else f"PARTITION OF {name} FOR VALUES IN ({month})"
                operator_support.run_statements(url, [
                    f"CREATE TABLE {name}_{month} {clause}", f"INSERT INTO {name}_{month} SELECT generate_series(1, {ROW_COUNT}), {month}"])
        operator_support.run_program("pg_dump", "--format=custom", "--file", dump_file, url)
        for attempt in range(ATTEMPT_COUNT):
            operator_support.run_statements(url, [f"CREATE DATABASE target{attempt}"])
            target_url = upgrade_support.replace_database(url, f"target{attempt}")
            result = operator_support.run_program("pg_restore", "--jobs", 4, "--dbname", target_url, dump_file, check=False)
            violations = result.stderr.splitlines()[:1] + [
                f"{name} has {actual} rows; expected {ROW_COUNT}" for name in partition_names
                if (actual := operator_support.fetch_outcome(target_url, f"SELECT count(*) FROM {name}")) != [(ROW_COUNT,)]]
            if violations:
                return violations
        return []


support.run_reproduction(reproduce)
