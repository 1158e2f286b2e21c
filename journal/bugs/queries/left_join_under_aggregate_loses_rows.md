# Below an aggregate, a LEFT JOIN loses rows of its replicated left table if the right side has a volatile subquery

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4, Q13
- Expected: count(*) = 10: each of 10 regions has at most one account, whatever the condition gives.
- Got: 0.
- Cause: src/sql/planner/outer_join_split.cc:103-107 evaluates the right side twice, for an inner join and for an anti join.
  Its guard HasSideEffects (analysis.cc:146) does not enter subqueries, so the two evaluations can differ.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: The reference to a volatile subquery is volatile, so the guard sees it. The split is also skipped if the rows of the input
depend on the order of ties.

Test: `tests/regressions/queries/left_join_under_aggregate_loses_rows.py`.
