# In an inner join, a WHERE condition precedes the filter of a view, a subquery or an ON clause, if that filter calls a function

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1, Q4
- Expected: the rows of PostgreSQL 15, as without the join (the control).
- Got: 22023, 22012 or 22P02 for a row that the view excludes.
- Cause: JoinOrderer::Flatten() (src/sql/planner/join_ordering.cc) appends the inner conditions to the outer ones. DelayFallibleConjuncts()
  repairs that only for an inner condition without a function or cast: jsonb_typeof(), length() and int-to-numeric count as fallible.
- Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 1 of 1.

Fix: none yet.

Test: `tests/regressions/filters_join_tests_condition_before_view_function.py`.
