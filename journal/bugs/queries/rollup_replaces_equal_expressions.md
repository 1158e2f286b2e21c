# With a constant among the keys of ROLLUP, equal constants in other outputs become NULL in the total row, and so does the total

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q5
- Expected: the total row has the sum 30, and the label 'all'.
- Got: NULL for both.
- Cause: src/sql/binder/bind_grouping.cc:189-192 replaces every subexpression that equals a key of the grouping sets, even a
  constant. PostgreSQL replaces a constant only where it is the output column that GROUP BY names.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: A constant is a key only in the output that GROUP BY denotes. `tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/queries/rollup_replaces_equal_expressions.py`.
