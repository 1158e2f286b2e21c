"""SELECT FOR UPDATE returns a row that a WITH query has deleted, if a second one has inserted the same key.

Severity: wrong answer in a rare statement
Trigger: plain use
Promise: Q1, Q6; docs/query-execution.md: the locking clause "omits the rows that an earlier query in that order has deleted"
Expected: only row 1, as in PostgreSQL 15.
Got: also the deleted version of row 2.
Cause: not confirmed. VisitLocks() (src/sql/planner/modification_order.cc) sets follows_update only after an update, so the lock
  probably takes the new row with that key for the deleted one.
Repeats: 3 of 3 runs; control (another key is inserted) 0 of 1; 7fa759d 1 of 1.
"""

import sql_support
import support

SETUP = "CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates VALUES (1, 10), (2, 20);"
STATEMENT = """
WITH deleted AS (DELETE FROM rates WHERE id = 2 RETURNING id), inserted AS (INSERT INTO rates VALUES ({}, 99) RETURNING id)
SELECT * FROM rates WHERE (SELECT count(*) FROM deleted) > 0 AND (SELECT count(*) FROM inserted) > 0 ORDER BY id FOR UPDATE
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[(STATEMENT.format(3 if is_control else 2), ["1|10"])]])


support.run_reproduction(reproduce)
