# After a failed Execute and ROLLBACK TO, a portal continues and completes, without the rows of the failed Execute or without any row

Found by the model-run tests of the area `connectors`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, C8, C10
- Expected: the next Execute fails with 55000, as in PostgreSQL 15, or the successful Executes together return all rows.
- Got: after a lock timeout, the portal of an UPDATE ... RETURNING or a SELECT ... FOR UPDATE completes with an empty command tag and no row,
and nothing is updated. After a cancel, a report's portal resumes behind the rows that a driver has discarded along with the error.
- Cause: StartPortal() (src/coordinator/session/statement/statement_runner.cc:113) sets is_started before the waits that can fail, and
RunPortal() takes null `rows` for a finished result. An error of DrainOutput() or Yield() in RunPortal() does not fail PortalRows, and
PortalRows::RollBackTo() (state/portal_rows.cc:88) ignores a portal that takes no locks.
- Repeats: 3 of 3 runs; control, without the table lock and the cancel, 0 of 1.

Fix: Execute and FETCH refuse a portal whose start has failed with 55000 (Portal::HasReadableResult()). Every error between taking a row and
sending it fails the PortalRows, which a FETCH shares with its cursor. A refused FETCH no longer keeps the cursor's rows, which a second
Execute returned. The script now requires 55000, and covers FETCH too. It costs nothing.

Test: `tests/regressions/cursors/failed_portal_continues_without_rows.py`.
