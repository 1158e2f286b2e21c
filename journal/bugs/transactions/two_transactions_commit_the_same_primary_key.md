# After ROLLBACK TO undoes a large INSERT, two concurrent transactions insert one primary key, both commit, and a row is lost

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P3, P1, D10
- Expected: at most one of the transactions that insert the key commits.
- Got: two commit, and the table has only one of their rows.
- Cause: src/datanode/request_access.cc:153-154: a waiter that finds a spilled row releases its lock, which grants it to
  the next waiter, and then LockTable::Restore() also grants it to the row's writer. The next waiter is a long request
  and resumes only after the SpillRollbackRecord is applied, so both exclusive holders find the key absent.
- Repeats: 7 of 7 runs; control 0 of 2.

Fix: a spilled row's lock is never given back to its writer. The waiter releases the row lock and waits for a separate lock of the writer's
command (`SpilledCommandLocks`), which ends with that command's rollback or with the transaction. It then locks and reads the row again. So
every holder of a row lock has passed the conflict check, and no other request appends to an active transaction's acquisitions, which makes
every release by acquisition count exact. The cost is one lock for each awaited command. `SpilledRowTest` covers the rollback, the writer's
own lock and the lock timeout.

Test: `tests/regressions/transactions/two_transactions_commit_the_same_primary_key.py`.
