"""A computed column of a view, subquery or WITH query is evaluated for rows that a join, CASE or FILTER excludes, so a report fails.

Severity: promise
Trigger: plain use
Promise: Q1, Q4, Q5
Expected: 5 from each query, as on PostgreSQL 15, which inlines the column where it is used.
Got: 22012, division by zero, for the order with the quantity 0.
Cause: src/sql/planner/query_nodes.cc:296-315 keeps a derived table's Project node below the join
    or the aggregate, and computes each requested column for all of its rows.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE orders (id int PRIMARY KEY, amount int, quantity int);
CREATE TABLE settlements (id int PRIMARY KEY);
CREATE VIEW order_prices AS SELECT *, amount / quantity AS unit_price FROM orders;
INSERT INTO orders VALUES (1, 10, 2), (2, 0, 0);
INSERT INTO settlements VALUES (1);
"""
QUERIES = [
    "SELECT {price} FROM order_prices JOIN settlements USING (id)",
    "SELECT sum(CASE WHEN quantity > 0 THEN {price} END) FROM order_prices",
    "SELECT sum({price}) FILTER (WHERE quantity > 0) FROM order_prices",
]


def reproduce(is_control):
    price = "amount / quantity" if is_control else "unit_price"
    return sql_support.check_cases(SETUP, [[(query.format(price=price), ["5"])] for query in QUERIES])


support.run_reproduction(reproduce)
