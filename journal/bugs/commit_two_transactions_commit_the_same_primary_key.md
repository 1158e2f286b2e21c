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

Fix: none yet.

Test: `tests/regressions/commit_two_transactions_commit_the_same_primary_key.py`.
