# In a join, a condition on a view's computed column is evaluated for the rows that the view's WHERE or HAVING excludes

Found by the model-run tests of the area `reports`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4
- Expected: the rows of PostgreSQL 15, which tests the view's own condition first.
- Got: 22012 or 22P02. Release 45c4b11 returns the rows.
- Cause: src/sql/planner/late_evaluation.cc:141 inlines the computed column into the outer condition, and the view's projection
  disappears. JoinOrderer::Flatten() (join_ordering.cc:137) then appends the view's conjuncts after the outer ones.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the nodes below a delayed column are marked, and Flatten() puts their conditions first, as it does those of a tree into which
a look-up pushes its join condition. Putting all inner conditions first would break a WHERE that guards an ON condition.
`tests/sql/cases/guarded_expressions.sql` has further cases.

Test: `tests/regressions/views/join_tests_condition_before_view_filter.py`.
