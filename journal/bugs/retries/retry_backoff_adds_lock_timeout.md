# A transaction that was aborted while it waited for an advisory lock waits for two more lock timeouts

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: long wait, minor (a regression of "Let blocked row waiters precede an advisory lock's retry")
- Trigger: plain use
- Promise: G25, C10
- Expected: 55P03 after the lock_timeout of 3 s, or after 4 s as in 7fa759d, where the abort after 1 s restarts it.
- Got: 55P03 after 7 s.
- Cause: WaitForRowWaiters() (src/coordinator/transaction/transaction_locks.cc) ignores its timeout, and the next attempt starts a new one.
- Repeats: 3 of 3 runs; control (no row waiter) 0 of 1; 7fa759d 0 of 1.

Fix: if the backoff has lasted for a whole lock timeout, the next attempt has a timeout of at most 0.5 s until it gets a table lock or an advisory lock. So the statement that must still wait
reports `55P03`, after its savepoints exist. The script's transaction fails after about 4.5 s.

Two other attempts failed. Requesting the advisory lock without a wait did not help, because the last timeout is that of the row. Failing at the end of the
backoff would report the error before the savepoints of the transaction exist.

Test: `tests/regressions/retries/retry_backoff_adds_lock_timeout.py`.
