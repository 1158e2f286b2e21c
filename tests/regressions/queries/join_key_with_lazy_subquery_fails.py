"""A join, IN or EXISTS fails with XX000 if its unindexed key has an uncorrelated subquery that
locks rows or calls a sequence function. 45c4b11 returns the right rows.

Severity: promise
Trigger: plain use
Promise: Q1, Q4, G24
Expected: The results of PostgreSQL.
Got: XX000, "expression refers to a value that is not available".
Cause: Such a subquery has `is_lazy` (src/sql/planner/volatility.cc), so the join uses a Hash
    Lookup. PlanAssembler::PrepareInput() adds the subquery's result to the input of that node, so
    the probe key reads an input column, although it is evaluated without an input row.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE settings (id int PRIMARY KEY, fee int);
CREATE TABLE orders (id int PRIMARY KEY, price int);
CREATE TABLE payments (id int PRIMARY KEY, amount int);
INSERT INTO settings VALUES (1, 1);
INSERT INTO orders VALUES (1, 10), (2, 20);
INSERT INTO payments VALUES (5, 11), (6, 20);
"""


def reproduce(is_control):
    fee = f"(SELECT fee FROM settings WHERE id = 1 {'' if is_control else 'FOR SHARE'})"
    return sql_support.check_cases(SETUP, [
        [(f"SELECT orders.id FROM orders JOIN payments ON price + {fee} = amount", ["1"])],
        [(f"SELECT id FROM orders WHERE price + {fee} IN (SELECT amount FROM payments)", ["1"])],
        [(f"DELETE FROM orders USING payments WHERE price + {fee} = amount", "DELETE 1")],
    ])


support.run_reproduction(reproduce)
