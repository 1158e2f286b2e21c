# A join, IN or EXISTS fails with XX000 if its unindexed key has an uncorrelated subquery that locks rows or calls a sequence function. 45c4b11 returns the right rows

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, Q4, G24
- Expected: The results of PostgreSQL.
- Got: XX000, "expression refers to a value that is not available".
- Cause: Such a subquery has `is_lazy` (src/sql/planner/volatility.cc), so the join uses a Hash
    Lookup. PlanAssembler::PrepareInput() adds the subquery's result to the input of that node, so
    the probe key reads an input column, although it is evaluated without an input row.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `PrepareInput()` adds no subquery below a Cache, so the probe reads it as a parameter, as an index key does.


Test: `tests/regressions/queries/join_key_with_lazy_subquery_fails.py`.
