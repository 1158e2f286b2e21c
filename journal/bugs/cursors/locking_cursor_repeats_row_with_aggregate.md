# A cursor with LIMIT and FOR UPDATE OF returns an account twice and loses another, if it joins an aggregate that depends on the row order

Found by the model-run tests of the area `adapters`. Line numbers are those of the tested commit.

- Severity: wrong (regression of c81528dd)
- Trigger: plain use. The joined subquery has array_agg() or string_agg() without ORDER BY, its scan takes over 50 ms, and the transaction
  updates a row ahead of the cursor.
- Promise: Q1, Q4, C7
- Expected: the accounts 1, 2, 4, 5 and 6, as in PostgreSQL 15.
- Got: 1, 2, 4, 5 and then an earlier account again, without an error.
- Cause: under a join, BuildContinuableInput() (src/sql/planner/lock_recheck.cc:69) identifies the rows that were already returned by all
  of their columns, and plans the input twice although DependsOnRowOrder() is true. A chunk also ends after 50 ms, so the second run
  combines the partial aggregates of the groups in another order. The array differs, and the row counts as new.
- Repeats: 3 of 3 runs; control, with ORDER BY in the aggregate, 0 of 1.
  5a984fe has the bug. 45c4b11 repeats no row, but returns the updated account 3.

Fix: an input runs only once, without the LIMIT, if it depends on the row order, or if its joined rows have a column from an aggregate, a subquery
or a setting. Its sort then keeps all rows, and its scan can report an error of a row beyond the LIMIT.

Test: `tests/regressions/cursors/locking_cursor_repeats_row_with_aggregate.py`.
