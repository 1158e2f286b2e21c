"""In the only session, an UPDATE is retried for 20 s and gives 40001, if ON UPDATE CASCADE rounds the new key back to the old one.

Severity: promise
Trigger: plain use
Promise: D11, Q1
Expected: 23503 at once, because the reference would have no parent. Success is accepted too: PostgreSQL 15 reports it.
Got: 40001 after 20 s, which tells the client to repeat a statement that can never succeed.
    Here statement_timeout ends the retries with 57014 after 3 s.
Cause: The child keeps the old key. src/sql/planner/foreign_keys.cc:519-524 takes every reference that remains after
    a cascade for a concurrent transaction's.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE tax_rates (rate numeric PRIMARY KEY);
CREATE TABLE products (id int PRIMARY KEY, rate {column_type} REFERENCES tax_rates ON UPDATE CASCADE);
INSERT INTO tax_rates VALUES (7.7);
INSERT INTO products VALUES (1, 7.7);
SET statement_timeout = 3000;
"""


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SETUP.format(column_type="numeric" if is_control else "numeric(4, 1)"))
        result = sql_support.execute_statement(connection, "UPDATE tax_rates SET rate = 7.72")
        return [] if result in ("ERROR 23503", "UPDATE 1") else [f"expected ERROR 23503 or UPDATE 1 within 3 s, got {result}"]


support.run_reproduction(reproduce)
