# The command tag of a RETURNING portal that is read in several Executes counts all rows, not those of the last Execute

Found by the model-run tests of the area `sessions`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C1
- Expected: `UPDATE 1` after two of three rows were fetched earlier, and then `UPDATE 0`, as in PostgreSQL 15.
- Got: `UPDATE 3` both times.
- Cause: GetCompletion() (src/coordinator/session/statement/statement_runner.cc) always reports the execution's affected row count.
- Repeats: every run; the control has one Execute.

Fix: a statement that returns rows reports the count of those that its last Execute has sent. It costs nothing.

Test: `tests/regressions/cursors/returning_portal_reports_total_count.py`.
