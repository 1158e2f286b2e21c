"""A transaction that copies a partition and then drops or truncates it loses a row that was committed through the parent.

Severity: loss
Trigger: plain use
Promise: D5; docs/locks.md: a transaction that ran a query may not read, truncate or drop a table that others have written since
Expected: the DDL or its COMMIT fails with 40001, as it does for a plain table or for a write that names the partition.
Got: both transactions commit, and the acknowledged row is neither in the archive nor in the partitioned table.
  A copy of the parent and its rename likewise miss a write that names the partition.
Cause: src/sql/planner/plan_builder.h:42 records an access only under the ID of the table that the statement names, so a
  write through the parent advances only the parent's last use (src/manager/catalog_state.cc:52). DROP and TRUNCATE of a
  partition consume only the partition's ID (src/sql/ddl/removal.cc:179, table_creation.cc:314,
  src/coordinator/transaction/commit_request.cc:31), so catalog_state.cc:75 finds no conflict.
  The validation of stable reads has the same mistake: partition_read_misses_lock_holder.py.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import open_transaction, run_query_string

# The copied table, the written table, and the DDL.
CASES = [("entries_1", "entries", "DROP TABLE entries_1"),
         ("entries_1", "entries", "TRUNCATE entries_1"),
         ("entries_1", "entries", "ALTER TABLE entries DETACH PARTITION entries_1; DROP TABLE entries_1"),
         ("entries", "entries_1", "ALTER TABLE entries RENAME TO old_entries; CREATE TABLE entries (LIKE old_entries)")]


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        writer = support.connect(cluster.urls[0])
        for copied_table, written_table, ddl in CASES:
            writer.execute("""
                DROP TABLE IF EXISTS entries, old_entries, archive;
                CREATE TABLE entries (account int, month int, id int, PRIMARY KEY (account, month, id)) PARTITION BY RANGE (month);
                CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
                CREATE TABLE archive (LIKE entries);
                INSERT INTO entries VALUES (1, 1, 1)""")
            archiver = open_transaction(cluster.urls[1], f"INSERT INTO archive SELECT * FROM {copied_table}")
            writer.execute(f"INSERT INTO {copied_table if is_control else written_table} VALUES (1, 1, 2)")
            response = run_query_string(archiver, f"{ddl}; COMMIT")
            archiver.close()
            ids = [row[0] for row in writer.execute("SELECT id FROM entries UNION ALL SELECT id FROM archive ORDER BY 1")]
            if ids != [1, 2] or response.sqlstate not in (None, "40001"):
                violations.append(f"after {ddl} (SQLSTATE {response.sqlstate}), the tables have the IDs {ids}, expected [1, 2]")
    return violations


support.run_reproduction(reproduce)
