# A data primary crashes if a row is reserved for a transaction that already waits for it behind another

Found by a model-run simulation of the unreleased tree f3ce196. It was not shown on real processes.

- Severity: crash
- Promise: L14
- Expected: the transaction gets the row that is reserved for it.
- Got: SIGSEGV in the deadlock detector.
- Cause: the lock table examines only the head of each queue. The reservation blocks the head but not the request behind it, which
  therefore waits without a blocker, and its probe dereferences the null result of `FindBlocker()`.

Fix: the deadlock detector grants a request without a blocker before it examines its wait, so within 100 ms.

Test: `TransactionTest.RetryGetsTheRowThatIsReservedWhileItQueuesBehindAnother`.
