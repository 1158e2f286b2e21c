"""SELECT FOR UPDATE returns a row that a WITH query has deleted, if a second one has inserted the same key.

Severity: wrong answer in a rare statement
Trigger: plain use
Promise: Q1, Q6; docs/query-execution.md: the locking clause "omits the rows that an earlier query in that order has deleted"
Expected: row 1, with or without the old row 2. The manual of PostgreSQL 15 (7.8.4) says that the
    sub-statements "cannot 'see' one another's effects", although the locking clause of PostgreSQL
    does.
"""

import sql_support
import support

SETUP = "CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates VALUES (1, 10), (2, 20);"
STATEMENT = """
WITH deleted AS (DELETE FROM rates WHERE id = 2 RETURNING id), inserted AS (INSERT INTO rates VALUES ({}, 99) RETURNING id)
SELECT * FROM rates WHERE (SELECT count(*) FROM deleted) > 0 AND (SELECT count(*) FROM inserted) > 0 ORDER BY id FOR UPDATE
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[(STATEMENT.format(3 if is_control else 2), ["1|10"], ["1|10", "2|20"])]])


support.run_reproduction(reproduce)
