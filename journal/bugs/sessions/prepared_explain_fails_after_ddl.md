# A prepared EXPLAIN fails with 0A000 after a column is added to its table, although its own result column is unchanged

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C6
- Expected: the statement is planned again and returns its one text column, as PostgreSQL 15 does.
- Got: 0A000 "cached plan must not change result type".
- Cause: RefreshPlan (src/coordinator/session/query/query_execution.cc:128) compares the columns of the explained query, which the
client never receives. This is inferred from the message.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `HasSameResult()` ignores the columns of the query of EXPLAIN and DECLARE.


Test: `tests/regressions/sessions/prepared_explain_fails_after_ddl.py`.
