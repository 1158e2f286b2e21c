"""ALTER TABLE on a partitioned table ignores a partition's own index, check and view, so a query misses a row, or a stored row violates a check.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: docs/partitions.md, partitions "may have further indexes, checks and foreign keys"
Expected: as in PostgreSQL and for an unpartitioned table, the index is rebuilt, and the other two statements fail with 23514 and 2BP01.
Got: after a column is widened, the index keeps the entries of the old type, and a stored row violates the check. The view fails with 42803.
Cause: each action examines only the members of the table that the statement names, and StorePartitionedTable() then copies its result:
  IsInComputedIndex() and StoreWidenedTable() (src/sql/ddl/table_alteration.cc:372 and :432), and the dependents of DropConstraint().
  DROP COLUMN likewise leaves a partition's statement trigger on UPDATE OF that column.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import design_support
import support

COLUMNS = "(id int, month int, flags int, CONSTRAINT entries_key PRIMARY KEY (id, month))"
PARTITIONED_SCHEMA = f"CREATE TABLE entries {COLUMNS} PARTITION BY LIST (month); CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1)"
WIDENING = "ALTER TABLE entries ALTER flags TYPE bigint"
# The creation of the partition's member, the DDL on the parent, a query, and its expected rows.
CASES = [
    ("CREATE INDEX ON {table} (to_hex(flags))", WIDENING,
     "SELECT id FROM {table} WHERE to_hex(flags) = 'ffffffffffffffff'", [(1,)]),
    ("ALTER TABLE {table} ADD CHECK (length(to_hex(flags)) <= 8)", WIDENING,
     "SELECT length(to_hex(flags)) FROM {table}", [(8,)]),
    ("CREATE VIEW totals AS SELECT flags FROM {table} GROUP BY id, month", "ALTER TABLE entries DROP CONSTRAINT entries_key",
     "SELECT * FROM totals", [(-1,)]),
]


def reproduce(is_control):
    violations = []
    table = "entries" if is_control else "entries_1"
    for (creation, ddl, query, expected_rows), connection, _ in design_support.iterate_cases(CASES):
        connection.execute(f"CREATE TABLE entries {COLUMNS}" if is_control else PARTITIONED_SCHEMA)
        connection.execute("INSERT INTO entries VALUES (1, 1, -1)")
        connection.execute(creation.format(table=table))
        sql_state = design_support.run_statements(connection, [ddl])
        rows = design_support.fetch_rows(connection, query.format(table=table))
        if rows != expected_rows:
            violations.append(f"{creation.format(table=table)}; {ddl} (SQLSTATE {sql_state}): got {rows}, expected {expected_rows}")
    return violations


support.run_reproduction(reproduce)
