# A modifying WITH query that only a later row reads takes effect before the first row, so the statement changes other rows than in PostgreSQL

Found by the model-run tests of the area `cascades`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the result of PostgreSQL 15, whose manual leaves the order of changes to one row in one statement unspecified.
- Got: the DELETE removes no row. Of 3,780 random statements whose parts change the same rows, 391 differ.
- Cause: PostgreSQL interleaves the rows of such a query with its reader's. OrderModifications() in src/sql/planner/modification_order.cc
    runs each query as a whole, and operators work on batches. Running queries at their first read made 131 statements agree and 19 differ.
- Repeats: every run.

Fix: none yet.

Test: `tests/regressions/cascades_with_query_runs_before_its_first_read.py`.
