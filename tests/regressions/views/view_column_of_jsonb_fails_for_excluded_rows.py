"""A view's column that is computed from jsonb, text or an array fails for rows that a join excludes.

Severity: promise
Trigger: plain use
Promise: Q1
Expected: 5, as on PostgreSQL 15, whose manual does not guarantee this order of evaluation.
Got: 22P02.
Cause: src/sql/planner/late_evaluation.cc delays only columns with small inputs and results. Delaying all of them sent the large values
    between nodes, which made joins 10 to 90 times slower.
Repeats: every run.
"""

import sql_support
import support

SETUP = """
CREATE TABLE events (id int PRIMARY KEY, body jsonb);
CREATE TABLE settlements (code int);
CREATE VIEW amounts AS SELECT *, (body->>'amount')::numeric AS amount FROM events;
INSERT INTO events VALUES (1, '{"amount": 5}'), (2, '{"amount": "unknown"}');
INSERT INTO settlements VALUES (2);
"""


def reproduce(is_control):
    amount = "(body->>'amount')::numeric" if is_control else "amount"
    return sql_support.check_cases(SETUP, [[(f"SELECT {amount} FROM amounts JOIN settlements ON code = id + 1", ["5"])]])


support.run_reproduction(reproduce)
