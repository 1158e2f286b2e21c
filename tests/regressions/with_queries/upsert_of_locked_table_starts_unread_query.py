"""An upsert without a conflict starts the WITH query of its DO UPDATE, if the statement also locks the upsert's table.

Severity: wrong, in an order that PostgreSQL documents as unpredictable
Trigger: plain use
Promise: Q1
Expected: the unread UPDATE precedes the unread DELETE, as in PostgreSQL 15.
Got: the DELETE runs first.
Cause: VisitInsert() (src/sql/planner/modification_order.cc) counts DO UPDATE as certain if another node uses the table, because
  a query that runs on demand could change the conflicting row between its lock and its write.
"""

import sql_support
import support

SETUP = """
CREATE TABLE jobs (id int PRIMARY KEY, amount int);
CREATE TABLE totals (id int PRIMARY KEY, total bigint);
INSERT INTO jobs VALUES (1, 0);
"""
STATEMENT = """
WITH deleted AS (DELETE FROM jobs RETURNING id), updated AS (UPDATE jobs SET amount = 9 RETURNING id),
  upserted AS (INSERT INTO totals VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = (SELECT count(*) FROM deleted))
SELECT (SELECT count(*) FROM updated) FROM totals {}
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[(STATEMENT.format("" if is_control else "FOR UPDATE"), []), ("TABLE jobs", ["1|9"])]])


support.run_reproduction(reproduce)
