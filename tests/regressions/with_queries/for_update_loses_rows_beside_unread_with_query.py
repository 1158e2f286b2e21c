"""SELECT ... FOR UPDATE returns no rows if an unused CASE branch of its select list reads a WITH query that updates them.

Severity: wrong
Trigger: plain use (--control omits the subquery). It belongs to the known issue of the order of WITH queries, but 0dd6aaf answers correctly.
Promise: Q1, Q6
Expected: both rows, as in PostgreSQL 15.
Got: no rows.
Cause: b81ed22b. CountTableUses (src/sql/planner/modification_order.cc) sets keeps_static_order_ for any subquery in a select list above locks,
so the UPDATE runs first, and the locking query skips its rows.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)"


def reproduce(is_control):
    branch = "0" if is_control else "(SELECT count(*) FROM changed)"
    query = f"""WITH changed AS (UPDATE t SET v = 1 RETURNING id)
                SELECT CASE WHEN id > 3 THEN {branch} ELSE 1 END FROM t FOR UPDATE"""
    return sql_support.check_cases(SETUP, [[(query, ["1", "1"])]])


support.run_reproduction(reproduce)
