"""A migration that has run any query, and then changes a partitioned table before it copies the rows, loses a committed row or value.

Severity: loss
Trigger: rare use
Promise: docs/locks.md, "A transaction ran a query, and afterwards changes a table that others have written since ... not read, truncate or drop it"
Expected: 40001, as when the writer names the table that the migration reads.
Got: the migration commits. The row of the detached partition is in no table, and the new column is NULL after the old one is dropped.
Cause: that of archived_partition_loses_committed_row.py. Here the DDL precedes the read, so the first case reads a table
  that no longer has a parent_id: a fix must use the parent of the committed definition.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import design_support
import support

SCHEMA = """
CREATE TABLE entries (id int, month int, amount int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
CREATE TABLE archive (LIKE entries);
"""
# The table that the writer names, that of the control, and the migration.
CASES = [
    ("entries", "entries_1", ["ALTER TABLE entries DETACH PARTITION entries_1", "INSERT INTO archive SELECT * FROM entries_1", "DROP TABLE entries_1"]),
    ("entries_1", "entries", ["ALTER TABLE entries ADD cents int", "UPDATE entries SET cents = amount", "ALTER TABLE entries DROP amount",
                              "ALTER TABLE entries RENAME cents TO amount"]),
    ("entries", "entries_1", ["ALTER TABLE entries DETACH PARTITION entries_1", "CREATE TABLE moved (LIKE entries INCLUDING ALL) PARTITION BY LIST (month)",
                              "ALTER TABLE moved ATTACH PARTITION entries_1 FOR VALUES IN (1)", "INSERT INTO archive SELECT * FROM moved", "DROP TABLE moved"]),
    ("entries", "entries_1", ["INSERT INTO archive SELECT * FROM entries_1", "ALTER TABLE entries RENAME TO old_entries",
                              "CREATE TABLE entries (LIKE archive)"]),
]


def reproduce(is_control):
    violations = []
    for (written_table, control_table, migration), migrator, writer in design_support.iterate_cases(CASES):
        writer.execute(SCHEMA)
        migrator.execute("BEGIN")
        migrator.execute("SELECT * FROM archive")
        writer.execute(f"INSERT INTO {control_table if is_control else written_table} VALUES (1, 1, 100)")
        sql_state = design_support.run_statements(migrator, [*migration, "COMMIT"])
        rows = design_support.fetch_rows(writer, "SELECT amount FROM entries UNION ALL SELECT amount FROM archive")
        if rows != [(100,)] or sql_state not in (None, "40001"):
            violations.append(f"after {'; '.join(migration)} (SQLSTATE {sql_state}), the amounts are {rows}, expected [(100,)]")
    return violations


support.run_reproduction(reproduce)
