# Three transactions that write one row and then lock its table abort each other without end

Found by a model-run SQL simulation (seed 175 of e2551a6).

- Severity: hang
- Trigger: plain use
- Promise: P5, G29
- Expected: each whole transaction commits after some retries.
- Got: all get 40001 after 20 s, and again after each retry by their clients.
- Cause: the row's holder waits for the table behind the row's waiters, and is aborted after 1 s. Its backoff was shorter than that, so the row always had a waiter.

Fix: after its backoff, the aborted transaction also waits until no conflicting request for the table is known. Each abort still takes 1 s, so
more than about five such transactions can exceed the 20 s of retries. Retries by clients have no such wait.

Test: `GlobalLockTest.FourWritersOfOneRowAllLockItsTable`.
