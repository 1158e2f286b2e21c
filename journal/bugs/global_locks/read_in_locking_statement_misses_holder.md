# A statement that takes an advisory lock and then reads a table misses the previous holder's commit, and overdraws an account

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G28 (PostgreSQL makes no such promise)
- Expected: the read sees the holder's withdrawal, or the statement gets 40001 or is retried; the balance is 0.
- Got: both withdrawals commit, and the balance is -100.
- Cause: src/sql/executor/execution.cc:61-70 checks a statement's accesses only before it starts. The any_change_version that its own
lock sets (src/coordinator/transaction/transaction_locks.cc:169-173) is checked neither by its later scans nor by the commit.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: in a statement that reads a table, the lock call fails with 40001 if the snapshot misses a previous holder. A server-side retry keeps
the lock, so it cannot starve (`AStatementThatLocksAndReadsKeepsItsQueuePosition`). A statement that only reads its lock key from a table
fails too.

Test: `tests/regressions/global_locks/read_in_locking_statement_misses_holder.py`.
