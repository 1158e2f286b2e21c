# A slow whole transaction that reads a rarely written table and then updates a hot row fails in every attempt

Found by the model-run tests of the area `ledger`. Line numbers are those of the tested commit.

- Severity: promise (starvation)
- Trigger: plain use
- Promise: G16; docs/architecture.md: after an outdated read, the coordinator runs the transaction again and keeps its rows locked meanwhile.
- Expected: a retry commits, as it does if the table is written more often (the control).
- Got: 40001 after four attempts and 28 s.
- Cause: FragmentStream::RecordStableRead() accepts a read of a table that was unused for 250 ms, also in a retry. The attempt then passes
  the hot row's lock on at its prepare. CheckReads() rejects the commit, and TransactionTable::AbortAndReserve() reserves nothing for a
  chain member. BeginNextAttempt() (src/coordinator/transaction/distributed_transaction.cc) sets keeps_locks only after an outdated catalog.
- Repeats: 3 of 3 runs; control 0 of 3.

Fix: once such a table was used during an attempt, all later attempts count their reads as unlocked (`Attempt::allows_stable_reads`).
The second attempt then reserves the hot row, and the third commits. Other retries keep their stable reads, and so stay in the row's chain.

Test: `tests/regressions/retries/read_of_rarely_written_table_starves_hot_row_update.py`.
