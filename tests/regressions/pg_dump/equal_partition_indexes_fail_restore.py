"""pg_restore into Snapshard fails if a partition has two indexes with one definition.

Severity: promise
Trigger: rare use, such as a dump between building an index's replacement and dropping the original. The names decide the order of the statements.
Promise: C3
Expected: pg_restore --single-transaction exits with 0, as it does into PostgreSQL.
Got: 55000, "cannot attach index ... as a partition of index", and the target is empty. Without that option, only the two copies' names are exchanged.
Cause: DdlEditor::NameInheritedIndex() in src/sql/ddl/partition_members.cc gives a name to the first unnamed copy with that definition.
  ALTER INDEX ... ATTACH PARTITION (src/sql/ddl/partitions.cc) accepts only that assignment, and does not exchange equal indexes.
Repeats: 3 of 3 runs, also at 3f5e11b6; control 0 of 2.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE entries (id int, year int, account int) PARTITION BY LIST (year)",
            "CREATE TABLE entries_2026 PARTITION OF entries FOR VALUES IN (2026)", "INSERT INTO entries VALUES (1, 2026, 1)",
            "CREATE INDEX by_account_old ON entries (account)",
            f"CREATE INDEX by_account_new ON entries ({'account, id' if is_control else 'account'})", "CREATE DATABASE restored"])
        dump_path = cluster.directory.parent / "dump"
        target_url = upgrade_support.replace_database(cluster.urls[0], "restored")
        operator_support.run_program("pg_dump", "--format=custom", "--file", dump_path, cluster.urls[0])
        result = operator_support.run_program("pg_restore", "--single-transaction", "--dbname", target_url, dump_path, check=False)
        actual = operator_support.fetch_outcome(target_url, "SELECT id FROM entries")
        is_correct = result.returncode == 0 and actual == [(1,)]
        return [] if is_correct else [f"pg_restore exited with {result.returncode}, and the target has {actual}: {result.stderr}"]


support.run_reproduction(reproduce)
