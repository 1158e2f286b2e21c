# Whole transactions that query, take one session-level advisory lock and read again fail each other's retries for 20 s

Found by the model-run tests of the area `contention`. Line numbers are those of the tested commit.

- Severity: promise (livelock; a regression of "Check SET ROLE against the latest roles, and retry with session locks")
- Trigger: plain use
- Promise: G16; docs/locks.md: "A holder that fails for this reason does not fail the next one"
- Expected: each of 4 clients, which repeat after 40001, commits within about 1 s, as on 7fa759d and with a transaction-level lock (the control).
- Got: the first holder commits. No other client commits for 20 s, and then they get 40001.
- Cause: RewindAdvisoryLocks() (src/coordinator/session/statement/lock_statements.cc) releases the lock of a failed attempt as a used one,
  and reserves nothing. That release outdates the snapshot of the next waiter, whose retry does the same. HandleMissedHolder() marks and
  reserves only transaction-level locks. Before, the client got 40001 at once and kept the lock, so its own retry committed.
- Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.

Fix: that change is undone, which reopens [the earlier bug](../retries/session_lock_prevents_automatic_retry.md).

Test: `tests/regressions/global_locks/session_lock_retries_livelock.py`.
