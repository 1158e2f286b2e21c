# A subquery that no row needs locks rows, or fails its statement below AND and BETWEEN

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4
- Expected: PostgreSQL's results: no row is locked, and no query fails.
- Got: another session's NOWAIT gets 55P03, and each of GUARDED_QUERIES gets 22012.
- Cause: src/sql/planner/plan_builder.cc:233-282, as in queries/unneeded_subquery_has_side_effects and
queries/guarded_expressions_are_evaluated, which lack these forms. f3ce196 has a fix
(journal/lazy-subqueries.md).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: AND and OR guard their subqueries. An uncorrelated subquery that locks rows is treated like one that calls a stateful
function: it runs once, when a row first needs it.

Test: `tests/regressions/row_locks/unneeded_subquery_locks_or_fails.py`.
