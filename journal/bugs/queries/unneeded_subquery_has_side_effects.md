# An uncorrelated subquery with a side effect runs although no row needs its value, so setval() resets a sequence

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1 (docs/sql.md lists the difference under Errors)
- Expected: no row reaches the subquery, so the sequence continues with 101 and 102.
- Got: it continues with 2 each time, a value that was drawn before.
- Cause: src/sql/planner/plan_builder.cc:233-262 makes the subquery an initial step, and src/sql/executor/execution.cc:105 runs
  all initial steps before the statement. PostgreSQL runs one when its value is first read.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: A subquery that calls a stateful function is a guarded Apply over its buffer, which is filled on first use. It still runs
before the statement if it supplies an index key, a LIMIT or a FULL JOIN condition, or if the statement has over 500 subqueries.
Cost: the expression around it runs on the coordinator. `tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/queries/unneeded_subquery_has_side_effects.py`.
