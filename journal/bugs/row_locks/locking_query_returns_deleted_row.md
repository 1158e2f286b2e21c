# SELECT FOR UPDATE returns a row that a WITH query has deleted, if a second one has inserted the same key

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: wrong answer in a rare statement
- Trigger: plain use
- Promise: Q1, Q6; docs/query-execution.md: the locking clause "omits the rows that an earlier query in that order has deleted"
- Expected: only row 1, as in PostgreSQL 15.
- Got: also the deleted version of row 2.
- Cause: not confirmed. VisitLocks() (src/sql/planner/modification_order.cc) sets follows_update only after an update, so the lock
  probably takes the new row with that key for the deleted one.
- Repeats: 3 of 3 runs; control (another key is inserted) 0 of 1; 7fa759d 1 of 1.

Fix: the suspected cause was right. An insertion that follows a deletion from its table now counts as an update for later locks. It has no cost.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/row_locks/locking_query_returns_deleted_row.py`.
