# A whole transaction with more than 64 KiB of results returns a credit without its debit

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: P2, G19
- Expected: the two balances add up to 200, or the second read fails with 40001 and returns no row.
- Got: 100 and 110; only the following COMMIT fails with 40001.
- Cause: src/coordinator/session/state/transaction_block.cc:154: MakeInteractive() does not wait for statements that were
  started early with locks_first. They then read versions newer than the snapshot (fragment_stream.cc:159 lets them
  continue), and their rows are sent because the transaction no longer counts as whole.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `MakeInteractive()` awaits all locking requests before it confirms the snapshot. A response that still reports a newer version afterwards fails
the attempt before its rows are used. Large results therefore leave only after the statements that were started early have their locks.

Test: `tests/regressions/transactions/large_result_exposes_half_a_transfer.py`.
