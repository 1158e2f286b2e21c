# After an autocommit DECLARE ... WITH HOLD that calls nextval(), the session's next nextval() ignores another session's acknowledged setval(), and two sessions draw the same value

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D15, C7, Q1
- Expected: After setval('numbers', 5), two sessions draw 6 and 7, as in PostgreSQL.
- Got: Both draw 6.
- Cause: src/coordinator/session/state/transaction_block.cc:240 reads the cursor during the implicit
    commit, after statement/statement_runner.cc:157 has returned the unused values. The session
    keeps the rest of its block for its next statement.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the session returns the unused values after an implicit commit too.

Test: `tests/regressions/sequences/held_cursor_keeps_sequence_block.py`.
