# After a server-side retry, currval() returns a value that only the discarded attempt drew, and it is stored

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G16
- Expected: the row holds 1, the session's currval before the transaction.
- Got: it holds 2.
- Cause: src/coordinator/session/protocol/session.cc:187 rewinds the connection and the prepared statements, but not
  SequenceState's current_values_ and last_sequence_id_ (src/sql/catalog/sequence_state.cc:86).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `SequenceState` has a checkpoint, to which a retry restores the results of currval() and lastval().

Test: `tests/regressions/retries/retry_leaks_currval.py`.
