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

Fix: `MergeConjuncts()` places a fallible inner conjunct before the trailing outer ones whose estimated cost is at least its own, as PostgreSQL's
sort by cost does. It never passes a cheaper one, which can be its guard. The planner still does not sort the conjuncts of one clause by cost.
A first count of one call per function and comparison moved casts and `IN` lists before their outer guards; a fuzzer showed that.

Test: `tests/regressions/views/join_tests_condition_before_view_function.py`.
