"""A transaction commits a row that violates a deferred foreign key if it then detaches the row's partition, or attaches its table.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: docs/partitions.md, "Partitions inherit indexes, checks, foreign keys and row triggers"
Expected: as in PostgreSQL, 23503 at COMMIT. 55006 at the DDL would also be right.
Got: the commit succeeds, and the table has an orphan under a foreign key that is marked valid.
Cause: a pending check names its key by table ID and key ID. DETACH PARTITION gives the table a copy with a new ID
  (src/sql/ddl/partitions.cc:151), and ATTACH PARTITION replaces its key by the parent's (line 230). Neither validates the rows.
  RunPendingChecks() (src/sql/ddl/deferred_constraints.cc:98) and CheckDdlKeepsPendingKeys() (line 124) take a key that they do not
  find for a dropped one, and a check under the parent's ID no longer reads the detached table.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import design_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int, month int, account int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED) PARTITION BY LIST (month);
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
CREATE TABLE entries_2 (id int, month int, account int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
"""
# The insertion of an orphan, and the DDL that follows it.
CASES = [
    ("INSERT INTO entries VALUES (1, 1, 99)", "ALTER TABLE entries DETACH PARTITION entries_1"),
    ("INSERT INTO entries_1 VALUES (1, 1, 99)", "ALTER TABLE entries DETACH PARTITION entries_1"),
    ("INSERT INTO entries_2 VALUES (1, 2, 99)", "ALTER TABLE entries ATTACH PARTITION entries_2 FOR VALUES IN (2)"),
]


def reproduce(is_control):
    violations = []
    for (insertion, ddl), connection, _ in design_support.iterate_cases(CASES):
        connection.execute(SCHEMA)
        sql_state = design_support.run_statements(connection, ["BEGIN", insertion, *([] if is_control else [ddl]), "COMMIT"])
        orphans = design_support.fetch_rows(connection, "SELECT * FROM entries_1 UNION ALL SELECT * FROM entries_2")
        if sql_state not in ("23503", "55006") or orphans:
            violations.append(f"{insertion}; {ddl}: got SQLSTATE {sql_state} and the rows {orphans}, expected 23503 or 55006 and no row")
    return violations


support.run_reproduction(reproduce)
