# A switchover of a data group releases the advisory lock of an idle transaction, so two clients hold one exclusive lock

Found by the model-run tests of the area `protocol`. Line numbers are those of the tested commit.

- Severity: wrong answer (mutual exclusion; the first holder cannot commit, so no rows are wrong)
- Trigger: ordinary fault (any change of a data primary), after the event loop has run the same transaction 3 times
- Promise: G25; docs/locks.md, Advisory locks, ends locks early only when the coordinator's manager session expires
- Expected: the lock stays until its client ends the transaction or gets an error, as it does if no prepare was predicted.
The client may rely on it for work outside the database, such as a call to a bank.
- Got: within 0.5 s of the switchover, pg_try_advisory_xact_lock() of a second client returns true. The holder is still
connected and in its transaction, and its SELECT 1 succeeds. It gets 40001 only at its next table access or COMMIT.
- Cause: DistributedTransaction::HandleEarlyPrepareTimeout() (src/coordinator/transaction/distributed_transaction.cc) repeats every
500 ms after an early prepare, also when that was withdrawn long ago. On a lost link it calls Abort(), which finishes the ID at the
manager and thereby releases all table locks and advisory locks, although no statement is running that could report it.
- Repeats: 3 of 3 runs; control 0 of 2. The control has the same switchover, without the earlier transactions.

Fix: with explicit locks, the timer aborts the transaction only on its data groups, which removes the prepare. Its ID, and with it the locks, stay until the client ends it or gets the error.
No other timer aborts a transaction.

Test: `tests/regressions/global_locks/data_switchover_releases_advisory_lock.py`.
