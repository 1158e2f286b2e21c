"""A DELETE of two rows succeeds although ON DELETE RESTRICT protects each, if the other row's cascade reaches the referencing row.

Severity: wrong (rows are deleted that PostgreSQL keeps)
Trigger: plain use
Promise: D11, Q1
Expected: 23503, and both transfers remain. The references are symmetric, so PostgreSQL fails whichever account it deletes first.
Got: DELETE 2, and both transfers are deleted. NO ACTION has the same defect.
Cause: one foreign key handles all rows of a modification before the next key does (src/sql/planner/foreign_keys.cc), so the older,
  cascading key removes both references before the check. PostgreSQL runs all keys for one row before the next row.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE transfers (id int PRIMARY KEY, source_id int REFERENCES accounts ON DELETE CASCADE,
                        target_id int REFERENCES accounts ON DELETE RESTRICT);
INSERT INTO accounts VALUES (1), (2);
INSERT INTO transfers VALUES (10, 1, 2), (20, 2, 1);
"""


def reproduce(is_control):
    deletion = f"DELETE FROM accounts WHERE id IN ({'1' if is_control else '1, 2'})"
    return sql_support.check_cases(SETUP, [[(deletion, "ERROR 23503"), ("SELECT count(*) FROM transfers", ["2"])]])


support.run_reproduction(reproduce)
