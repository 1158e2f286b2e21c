# A query fails with a division by zero on a row that its FILTER, CASE or OR excludes

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4, Q5
- Expected: results without an error.
- Got: 22012 from each of five queries.
- Cause: src/sql/planner/aggregate_nodes.cc:267 computes the arguments of a window aggregate without its FILTER, and line 101
  does so for a volatile FILTER. plan_builder.cc:270-282 gives a subquery no guard below OR, after a volatile condition, or
  in a simple CASE with a computed operand.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: AND and OR give guards too, and an operand that must not be evaluated twice is first computed as a column (ported from
f3ce196). A FILTER clause guards the arguments of window calls, and subqueries as arguments; a volatile one is computed as a
column. `tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/queries/guarded_expressions_are_evaluated.py`.
