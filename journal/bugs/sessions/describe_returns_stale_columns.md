# Describe of a prepared query returns columns that DDL has changed since its Parse

Found by the model-run tests of the area `sessions`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C6
- Expected: 0A000 after ADD COLUMN, and 42P01 after DROP TABLE, as in PostgreSQL 15.
- Got: the old columns. Only Execute reports the error.
- Cause: HandleDescribe() (src/coordinator/session/protocol/extended_query.cc) describes the plan of the last execution.
- Repeats: every run; the control's DDL keeps the columns.

Fix: Describe of a statement that returns rows refreshes its plan, under the transaction's snapshot as Parse does. Cost: outside a
transaction, it takes a snapshot from the manager.

Test: `tests/regressions/sessions/describe_returns_stale_columns.py`.
