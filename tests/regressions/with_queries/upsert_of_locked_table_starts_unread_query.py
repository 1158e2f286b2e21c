"""An upsert without a conflict starts the WITH query of its DO UPDATE, if the statement also locks the upsert's table.

Severity: wrong, in an order that PostgreSQL documents as unpredictable
Trigger: plain use
Promise: Q1
Expected: one of the outcomes that the manual of PostgreSQL 15 allows (7.8.4): "the order in which
    the specified updates actually happen is unpredictable", and of two changes of a row, "only one
    of the modifications takes place".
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
    return sql_support.check_cases(SETUP, [[(STATEMENT.format("" if is_control else "FOR UPDATE"), []), ("TABLE jobs", ["1|9"], [])]])


support.run_reproduction(reproduce)
