# Beside concurrent DDL, a failed ADD CHECK still refuses rows after its error

Suspected by a model, and reproduced on 7fa759d.

- Severity: wrong
- Trigger: plain use (--control runs no other DDL)
- Promise: D12, Q1
- Expected: a statement that has failed has no effect.
- Got: an INSERT after the error fails with 23514.
- Cause: every other DDL commit aborts the removal of the check, which gave up after 10 attempts.

Fix: the removal has the 400 attempts of the other steps, and then continues until it succeeds or the statement is canceled. The
error, or a cancellation for about 20 s, therefore waits while other DDL starves it. Without a manager, `RemoveAbandonedBuilds()`
still removes the check later.

Test: `tests/regressions/ddl/failed_check_refuses_rows.py`.
