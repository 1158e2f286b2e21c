"""DROP TABLE of a partition gives 23503 for a foreign key that the same statement would drop, also with CASCADE.

Severity: promise
Trigger: rare use
Promise: Q1
Expected: as in PostgreSQL, each statement succeeds, and no foreign key remains.
Got: 23503 if a row references the partition.
Cause: DdlEditor::RemoveTable() calls DetachPartitions() (src/sql/ddl/partitions.cc), which adds a validation of each key that references the
  parent. It considers neither CASCADE nor whether the statement drops the referencing table.
Repeats: 3 of 3 runs, also at 3f5e11b6; control 0 of 2.
"""

import psycopg

import support

SCHEMA = """
DROP TABLE IF EXISTS entries, notes CASCADE;
CREATE TABLE entries (id int, year int, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
CREATE TABLE entries_2026 PARTITION OF entries FOR VALUES IN (2026);
CREATE TABLE notes (id int, year int);
INSERT INTO entries VALUES (1, 2026);
INSERT INTO notes VALUES (1, 2026)"""
# The referencing table, and the statement.
CASES = [("notes", "DROP TABLE entries_2026 CASCADE"), ("notes", "DROP TABLE entries_2026, notes"), ("entries_2026", "DROP TABLE entries_2026")]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster, support.connect(cluster.urls[0]) as connection:
        for table, statement in CASES:
            connection.execute(SCHEMA)
            if not is_control:
                connection.execute(f"ALTER TABLE {table} ADD FOREIGN KEY (id, year) REFERENCES entries")
            try:
                connection.execute(statement)
            except psycopg.errors.ForeignKeyViolation as error:
                violations.append(f"with a key on {table}, {statement} gave {error.sqlstate}")
            else:
                if key_count := support.fetch_value(connection, "SELECT count(*) FROM pg_constraint WHERE contype = 'f'"):
                    violations.append(f"with a key on {table}, {statement} left {key_count} foreign keys")
    return violations


support.run_reproduction(reproduce)
