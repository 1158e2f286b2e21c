"""A subquery of RETURNING whose scan finds no row does not start the DELETE that its condition reads, and the deletion is lost.

Severity: wrong answer; rows remain that PostgreSQL deletes (a regression since 7fa759d)
Trigger: plain use
Promise: Q1, Q6; docs/query-execution.md: "conditions that use no input column" precede FROM
Expected: the DELETE runs after the first updated row, and removes row 3, as in PostgreSQL 15. 7fa759d has the same result.
Got: the UPDATE changes row 3 too, and the DELETE follows the statement and omits that row.
Cause: probably that of queries/empty_scan_skips_initial_condition.py, but with a single conjunct: a lazy subquery
  (src/sql/planner/volatility.cc) in a condition that uses no column runs only for a row of the scan.
Repeats: 3 of 3 runs; control (the scan finds a row) 0 of 1; 7fa759d 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE rates (id int PRIMARY KEY, rate int);
CREATE TABLE overrides (id int PRIMARY KEY);
INSERT INTO rates VALUES (1, 10), (2, 20), (3, 30);
INSERT INTO overrides VALUES (1);
"""
STATEMENT = """
WITH deleted AS (DELETE FROM rates WHERE id > 2 RETURNING id),
updated AS (UPDATE rates SET rate = 0 RETURNING id, (SELECT count(*) FROM overrides WHERE (SELECT count(*) FROM deleted) > 0 AND id = {}))
SELECT id FROM updated WHERE count >= 0 ORDER BY id
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [
        [(STATEMENT.format(1 if is_control else 2), ["1", "2"]), ("SELECT * FROM rates ORDER BY id", ["1|0", "2|0"])]
    ])


support.run_reproduction(reproduce)
