"""Two modifying WITH queries that the statement reads run in reverse order, so a row that is
deleted and inserted again is silently lost. 45c4b11 keeps the row.

Severity: wrong
Trigger: plain use
Promise: Q1, Q6. PostgreSQL's manual leaves the order open, but it is that of the first reads.
Expected: As in PostgreSQL and 45c4b11, `removed` runs first, because the condition reads it.
Got: `added` runs first. With ON CONFLICT DO NOTHING the row is then missing, and without it the
    statement fails with 23505.
Cause: Since 7eb18b9, PlanBuilder::BuildStatement() in src/sql/planner/plan_builder.cc orders the
    queries that the root reads as the planner reaches them: FROM before WHERE, and a guarded
    branch of a CASE before its condition. 45c4b11 ran them in the written order.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE prices (id int PRIMARY KEY, amount int);
INSERT INTO prices VALUES (1, 10), (2, 10);
"""
STATEMENT = """
WITH removed AS (DELETE FROM prices WHERE id = {id} RETURNING id),
    added AS (INSERT INTO prices VALUES ({id}, 20) ON CONFLICT DO NOTHING RETURNING id)
{query}
"""
QUERIES = [
    "SELECT id FROM added WHERE EXISTS (SELECT FROM removed)",
    "SELECT CASE WHEN EXISTS (SELECT FROM removed) THEN (SELECT id FROM added) END",
]
CONTROL_QUERY = "SELECT id FROM removed UNION SELECT id FROM added"


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[
        (STATEMENT.format(id=row_id, query=CONTROL_QUERY if is_control else query), [str(row_id)]),
        (f"SELECT amount FROM prices WHERE id = {row_id}", ["20"]),
    ] for row_id, query in enumerate(QUERIES, 1)])


support.run_reproduction(reproduce)
