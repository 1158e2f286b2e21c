"""A DELETE of several rows fails with 23503, although the cascade of an earlier row removes the
only reference to a later row. It needs a NO ACTION or RESTRICT key that is older than the cascade.

Severity: promise (a regression against 45c4b11)
Trigger: plain use
Promise: D11, Q1
Expected: either outcome, as in PostgreSQL 15 for the two orders of the rows. Its manual (5.4.5): NO
    ACTION fails "if any referencing rows still exist when the constraint is checked".
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE transfers (id int PRIMARY KEY, target_id int REFERENCES accounts,
                        source_id int REFERENCES accounts ON DELETE CASCADE);
INSERT INTO accounts VALUES (1), (2);
INSERT INTO transfers VALUES (10, 2, 1);
"""


def reproduce(is_control):
    deletions = [("DELETE FROM accounts", "DELETE 2", "ERROR 23503")]
    if is_control:
        deletions = [(f"DELETE FROM accounts WHERE id = {key}", "DELETE 1") for key in (1, 2)]
    return sql_support.check_cases(SETUP, [deletions + [("TABLE transfers", [], ["10|2|1"])]])


support.run_reproduction(reproduce)
