# A pipeline with a query and then a BEGIN that has a long comment makes a later write conflict abort the coordinator

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: G16, L14
- Expected: the conflict gives 40001, and other sessions continue.
- Got: the coordinator's process ends. Any role that can update a table can cause it.
- Cause: src/coordinator/session/protocol/lookahead.cc:6 does not parse a text beyond kMaxTextSize, and line 59 takes it for
  an ordinary statement. The transaction stays whole after Sync has removed its checkpoint, and session.cc:236 rewinds.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a Sync within a block ends the whole state before it flushes, whatever `Lookahead` has predicted. If that fails, the Sync is answered and no
longer dropped.

Test: `tests/regressions/transactions/long_begin_in_pipeline_crashes_coordinator.py`.
