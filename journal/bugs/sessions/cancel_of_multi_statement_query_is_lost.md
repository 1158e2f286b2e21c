# A cancel request for a running query of many statements is often ignored: the query runs on for seconds and commits

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C8
- Expected: As in PostgreSQL, the query ends with 57014 at the next statement, and its open transaction rolls back.
- Got: The query succeeds, and all of its rows are committed.
- Cause: src/coordinator/session/state/session_state.cc:97 ignores a cancel between two statements, where a long query waits for the
    scheduler (src/coordinator/session/protocol/simple_query.cc:44-45; session.cc:98-99 for a pipeline). session_state.cc:79-81 clears
    one that arrived while a statement could not be interrupted, such as a COMMIT.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a cancel request stays pending until ReadyForQuery or until the session waits for input, and fails the next statement.

Test: `tests/regressions/sessions/cancel_of_multi_statement_query_is_lost.py`.
