# A modifying WITH query that RETURNING or a conditional select list reads runs too late, so its changes are lost

Found by the model-run tests of the area `cascades`. Line numbers are those of the tested commit.

- Severity: wrong (a regression of 3d1f676; PostgreSQL's manual leaves this order unspecified)
- Trigger: plain use
- Promise: Q1, Q6; docs/query-execution.md: the select list precedes the locking clause.
- Expected: as with PostgreSQL 15 and 0dd6aaf, account 9 is deleted, and FOR UPDATE omits the deleted row.
- Got: the DELETE has no effect although RETURNING reads it for the first row, and FOR UPDATE returns the deleted row.
- Cause: src/sql/planner/modification_order.cc makes both reads Demand::kUnknown. RETURNING is computed after a whole batch
    is written, and the select list after the locks, whereas PostgreSQL computes it after one row, and before the lock.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a statement with a subquery in RETURNING, or in a select list above a locking clause, keeps the static order. A query that
RETURNING reads thus precedes the first row, which PostgreSQL writes before it.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/with_queries/with_query_runs_after_all_rows.py`.
