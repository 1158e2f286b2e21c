# A transaction whose first query is DECLARE ... FOR UPDATE gets 40001 after it has waited for ADD COLUMN

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: D1 (docs/locks.md: a transaction that waits for DDL in its first query is not affected)
- Expected: the cursor opens after the DDL's commit, as the plain SELECT ... FOR UPDATE runs.
- Got: 40001.
- Cause: src/coordinator/session/statement/utility_statements.cc:191-199 does not call WaitBeforeFirstQuery().
CREATE TABLE AS ... FOR UPDATE fails in the same way.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: DECLARE and EXPLAIN ANALYZE call `WaitBeforeFirstQuery()`, as other queries do.

Test: `tests/regressions/cursors/cursor_as_first_query_fails_behind_ddl.py`.
