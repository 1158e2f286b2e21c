"""A CASE that is the left operand of BETWEEN or IN (SELECT) runs the correlated subquery of a
branch that the row does not reach.

Severity: error
Trigger: plain use
Promise: Q1. docs/sql.md exempts only uncorrelated subqueries.
Expected: The CASE prevents the division by zero, as it does under `> 0` and in PostgreSQL.
Got: 22012, also from 45c4b11.
Cause: AddGuardedSubqueries() in src/sql/planner/subquery_guards.cc drops the guard of a subquery
    whose entry in `subquery_use_counts_` exceeds 1. BETWEEN copies its operand, and with it the
    reference to the subquery; IN (SELECT) presumably does too.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE orders (id int PRIMARY KEY, item_count int);
CREATE TABLE payments (id int PRIMARY KEY, amount int);
INSERT INTO orders VALUES (1, 0), (2, 2), (3, 3);
INSERT INTO payments VALUES (1, 6), (2, 6), (3, 6);
"""
QUERY = """
SELECT id FROM orders WHERE CASE WHEN item_count = 0 THEN 0
    ELSE (SELECT amount / item_count FROM payments WHERE id = orders.id) END {} ORDER BY id
"""


def reproduce(is_control):
    conditions = ["> 0"] if is_control else ["BETWEEN 1 AND 5", "IN (SELECT id FROM payments)"]
    return sql_support.check_cases(
        SETUP, [[(QUERY.format(condition), ["2", "3"])] for condition in conditions])


support.run_reproduction(reproduce)
