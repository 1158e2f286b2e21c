"""GROUPING() of a subquery fails with 42803 although GROUP BY has the same subquery.

Severity: promise
Trigger: plain use
Promise: Q1, Q5
Expected: the grouping masks, as in PostgreSQL 15.
Got: 42803.
Cause: FindKey() in StatementBinder::AddGroupingMasks() (src/sql/binder/bind_grouping_sets.cc) does not match the repeated subquery.
Repeats: 4 of 4 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = "CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1), (2)"


def reproduce(is_control):
    key = "payments.id" if is_control else "(SELECT payments.id)"
    return sql_support.check_cases(SETUP, [[
        (f"SELECT {key}, GROUPING({key}) FROM payments GROUP BY 1 ORDER BY 1", ["1|0", "2|0"]),
        (f"SELECT {key}, GROUPING({key}) FROM payments GROUP BY ROLLUP ({key}) ORDER BY 1", ["1|0", "2|0", "NULL|1"])]])


support.run_reproduction(reproduce)
