# While the manager does not answer, statement_timeout does not end a statement that draws a sequence value or deletes a referenced row

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: C10
- Expected: 57014 after 0.5 s, as for a statement that waits for its snapshot or for an advisory lock.
- Got: the statements run until the manager answers again (8 s here), or fail with 57P03 after 15 s. The script pauses two managers to
make the wait long; the code path is the same during a failover.
- Cause: ManagerProxy::BatchAwaiter::Wait (src/coordinator/transaction/manager_proxy.cc:72) does not see interrupts, and
src/sql/catalog/sequence_state.cc:79 and DistributedTransaction::TakeLatestSnapshot reach it outside RunInterruptibly.
setval() and a read of pg_sequences wait in the same way.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: an interrupt ends the wait for a sequence value, for a sequence's position, and for the snapshot of a foreign key check.
`setval()` still waits for its outcome, like a commit: an assignment that took effect after its error could make a sequence repeat
values.

Test: `tests/regressions/transactions/statement_timeout_ignored_while_manager_is_down.py`.
