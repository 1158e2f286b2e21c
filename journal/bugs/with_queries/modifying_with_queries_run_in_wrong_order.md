# Two modifying WITH queries that the statement reads run in reverse order, so a row that is deleted and inserted again is silently lost. 45c4b11 keeps the row

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q6. PostgreSQL's manual leaves the order open, but it is that of the first reads.
- Expected: As in PostgreSQL and 45c4b11, `removed` runs first, because the condition reads it.
- Got: `added` runs first. With ON CONFLICT DO NOTHING the row is then missing, and without it the
    statement fails with 23505.
- Cause: Since 7eb18b9, PlanBuilder::BuildStatement() in src/sql/planner/plan_builder.cc orders the
    queries that the root reads as the planner reaches them: FROM before WHERE, and a guarded
    branch of a CASE before its condition. 45c4b11 ran them in the written order.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `OrderModifications()` derives the order of the first reads from the statement before any join or condition moves, and the plan
builder follows it. The order is static, so it can differ from PostgreSQL's if that reorders a join or skips a read at run time.
`tests/sql/cases/with_query_order.sql` compares about 700 combinations with PostgreSQL.

Test: `tests/regressions/with_queries/modifying_with_queries_run_in_wrong_order.py`.
