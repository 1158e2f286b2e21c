"""A conditionally read WITH query runs first, although a foreign key links its table to the one that the statement writes.

Open: see the known issues in README.md.
Severity: needless failure, in an order that PostgreSQL documents as unpredictable
Trigger: plain use
Promise: Q1
Expected: ON DELETE SET NULL clears the new reference before its check, as in PostgreSQL 15.
Got: 23503. In the opposite case, a statement succeeds with valid rows where PostgreSQL gives 23503.
Cause: TableConflicts (src/sql/planner/table_conflicts.cc) relates only the nodes that use the same table.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE cards (account_id int REFERENCES accounts ON DELETE SET NULL);
INSERT INTO accounts VALUES (1), (2);
"""
STATEMENT = "WITH added AS (INSERT INTO cards VALUES (1) RETURNING 1) DELETE FROM accounts WHERE id = 1 {}"


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[(STATEMENT.format("" if is_control else "OR NOT EXISTS (TABLE added)"), "DELETE 1")]])


support.run_reproduction(reproduce)
