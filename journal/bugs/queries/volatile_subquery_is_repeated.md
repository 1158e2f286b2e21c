# An uncorrelated subquery with nextval() runs once per row, so the rows of one INSERT get different batch numbers

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, Q4, Q13
- Expected: the subquery runs once, and all 3 rows have the same batch number.
- Got: 3 batch numbers. With an estimate of 5 or more input rows the result is correct.
- Cause: src/sql/planner/plan_builder.cc:260-266 plans an uncorrelated subquery below CASE or COALESCE, or of IN, as an Apply.
  Its result is cached only if the estimated row count is at least 5 (plan_assembler.cc:383).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: The plan of a subquery with a volatile call becomes a WITH query, whose buffer all readers share, so neither the estimate nor
the number of uses decides how often it runs. One difference remains on purpose: PostgreSQL copies the operand of BETWEEN, and so
runs a subquery there twice. `tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/queries/volatile_subquery_is_repeated.py`.
