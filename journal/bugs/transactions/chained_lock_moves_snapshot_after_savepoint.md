# A whole transaction that rolls a locked read back to a savepoint later reads under a newer snapshot, and commits

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: P2, G15
- Expected: the two balances that the transaction returns add up to 200.
- Got: 100 and 110, and COMMIT succeeds.
- Cause: src/coordinator/transaction/fragment_stream.cc:135 sets needs_new_snapshot for a new predecessor, but line 143
  counts a released read as unlocked only if required_version > 0. A predecessor that has only locked the row gives none.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: whatever makes a new snapshot necessary, a predecessor included, turns a rolled back read into an unlocked one. The transaction is retried.

Test: `tests/regressions/transactions/chained_lock_moves_snapshot_after_savepoint.py`.
