# The ROLLBACK of a whole transaction fails with 57P03, and leaves the session in a failed block

Found by seed 62 of the SQL simulation at 2836d27, in a model-run search of seeds.

- Severity: protocol
- Trigger: the manager does not answer for 15 s, and then answers within the next 15 s
- Expected: `BEGIN; UPDATE ...; ROLLBACK` in one request ends idle, or fails at a statement before `ROLLBACK`.
- Got: the result of `UPDATE`, then 57P03 for `ROLLBACK`, and the transaction status `E`.
- Cause: `ROLLBACK` confirms the snapshot of the earlier results. After that wait had timed out, `Session::RecoverFromError()` waited again,
succeeded, and so reported the error at `ROLLBACK`. Without an answer, the error took two timeouts.

Fix: the timeout is fatal for the attempt of a whole transaction whose snapshot is unconfirmed, so its first query reports the error at once.

Test: `WholeTransactionTest.RollbackDoesNotReportASnapshotTimeout`.
