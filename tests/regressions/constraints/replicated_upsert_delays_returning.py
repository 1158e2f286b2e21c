"""An upsert of a replicated table with a correlated subquery in SET writes all its rows before RETURNING starts a WITH query.

Severity: wrong answer in a rare statement (a regression since 7fa759d)
Trigger: plain use
Promise: Q1, Q6, Q13
Expected: RETURNING of row 1 starts the other INSERT, so the upsert of row 2 gives 21000, as in PostgreSQL 15 and in 7fa759d.
Got: the statement succeeds, and the other INSERT does nothing.
Cause: not located. A hash-distributed table (the control) and a constant in SET both give 21000.
Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE rates (id int PRIMARY KEY, code int UNIQUE, rate int) {};
CREATE TABLE overrides (id int PRIMARY KEY, rate int);
INSERT INTO rates VALUES (1, 1, 10);
"""
STATEMENT = """
WITH inserted AS (INSERT INTO rates VALUES (2, 2, 20) ON CONFLICT DO NOTHING RETURNING rate),
upserted AS (
  INSERT INTO rates VALUES (1, 1, 99), (2, 2, 99)
  ON CONFLICT (id) DO UPDATE SET rate = (SELECT max(rate) FROM overrides WHERE overrides.id = rates.id)
  RETURNING coalesce(rate, (SELECT min(rate) FROM inserted)))
SELECT 1
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP.format("" if is_control else "DISTRIBUTE BY REPLICATION"), [[(STATEMENT, "ERROR 21000")]])


support.run_reproduction(reproduce)
