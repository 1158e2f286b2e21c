# Beside ON UPDATE CASCADE, a join or a set operation, a modifying WITH query runs as a whole, and changes other rows than in PostgreSQL

Found by the random statements of the model that fixed [the other forms](cascades_with_query_runs_before_its_first_read.md).

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the result of PostgreSQL 15, whose manual leaves the order of changes to one row in one statement unspecified.
- Got: the DELETE removes no row.
- Cause: CanInterleaveRows() in src/sql/planner/modification_order.cc excludes these forms. Dividing the events of a
    cascading update could move a reference twice, and the row order of a join or a set operation depends on PostgreSQL's plan.
- Repeats: every run.

Fix: none yet.

Test: `tests/regressions/statements_with_query_beside_cascade_runs_whole.py`.
