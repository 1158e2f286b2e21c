"""A DELETE of two rows gets 23503 from a NO ACTION key, although an earlier cascading key on the same column deletes the reference.

Severity: needless failure
Trigger: rare use
Promise: Q1
Expected: the statement succeeds, as it does in PostgreSQL 15 for both orders of the rows.
Got: 23503.
Cause: the cascade of the other deleted row removes the referencing row first, and the actions of one row do not excuse a reference
    to another row (src/sql/planner/cascade_paths.cc).
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE TABLE transfers (id int PRIMARY KEY, source_id int REFERENCES accounts ON DELETE CASCADE, target_id int);
    ALTER TABLE transfers ADD FOREIGN KEY (target_id) REFERENCES accounts ON DELETE CASCADE;
    ALTER TABLE transfers ADD FOREIGN KEY (target_id) REFERENCES accounts"""
# The check precedes the cascade of its column, so it protects the row.
REVERSED_KEYS = [("ALTER TABLE transfers DROP CONSTRAINT transfers_target_id_fkey", "ALTER TABLE"),
                 ("ALTER TABLE transfers ADD FOREIGN KEY (target_id) REFERENCES accounts ON DELETE CASCADE", "ALTER TABLE"),
                 ("INSERT INTO accounts VALUES (2), (1)", "INSERT 0 2"), ("INSERT INTO transfers VALUES (1, 1, 2)", "INSERT 0 1"),
                 ("DELETE FROM accounts", "ERROR 23503")]


def reproduce(is_control):
    return check_cases(SETUP, [[("TRUNCATE accounts, transfers", "TRUNCATE TABLE"), (f"INSERT INTO accounts VALUES {rows}", "INSERT 0 2"),
                                (f"INSERT INTO transfers VALUES (1, {2 if is_control else 1}, 2)", "INSERT 0 1"),
                                ("DELETE FROM accounts", "DELETE 2")] for rows in ("(1), (2)", "(2), (1)")] + [REVERSED_KEYS])


support.run_reproduction(reproduce)
