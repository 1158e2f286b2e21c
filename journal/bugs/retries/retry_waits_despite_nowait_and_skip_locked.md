# After a 40001, the client's retry waits for a locked row although it uses NOWAIT, SKIP LOCKED or a short lock_timeout

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G24, C10
- Expected: NOWAIT fails and SKIP LOCKED returns the next job at once; lock_timeout = 50ms ends the wait after 50 ms.
- Got: Each retry takes over 1 s.
- Cause: src/coordinator/transaction/distributed_transaction.cc:392-397 reserves the rows of the conflict with a fixed timeout of 1 s, whatever
    the wait policy and lock_timeout are. docs/clients.md documents the wait of 1 s, but no exception to these three.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the retry of a transaction with NOWAIT or SKIP LOCKED keeps its age but reserves no row, and a lock_timeout below 1 s bounds the wait for each
reservation.

Test: `tests/regressions/retries/retry_waits_despite_nowait_and_skip_locked.py`.
