# FETCH 3 under a row limit of 1 advances its cursor by one row, so the next FETCH returns other rows than in PostgreSQL

Found by the model-run tests of the area `adapters`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use. A driver sends FETCH with a smaller row limit, as asyncpg's fetchrow() does.
- Promise: Q1, C7
- Expected: FETCH 3 consumes three rows, and the row limit only splits its result. The next FETCH 3 returns 4, 5 and 6, as in PostgreSQL 15.
- Got: 2, 3 and 4. Likewise, EXECUTE under a row limit omits the errors and the nextval() calls of its later rows.
- Cause: the portal of a FETCH shares its cursor's rows (src/coordinator/session/statement/utility_statements.cc:257).
  src/coordinator/session/protocol/extended_query.cc:288 extracts them only if the cursor locks rows.
- Repeats: 3 of 3 runs; control, without a row limit, 0 of 1. Both 5a984fe and 45c4b11 have the bug.

Fix: a FETCH under a row limit stores its whole result first. EXECUTE still omits the effects of its later rows, which is among the [suspected bugs](../../suspected-bugs.md).

Test: `tests/regressions/cursors/fetch_with_row_limit_moves_cursor_less.py`.
