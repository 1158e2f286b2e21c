# The retry of a transaction that locks one table waits 5 s if DDL on an unrelated table waits for an idle writer

Found by the model-run tests of the area `failover`. Line numbers are those of the tested commit.

- Severity: delay (regression)
- Trigger: plain use
- Promise: G16, G29
- Expected: as on 45c4b11, two transactions that update one row and then lock its table both finish within about 2 s.
- Got: the aborted one takes over 6 s, although the other has committed after 1.2 s and nothing locks its table.
- Cause: ImplicitLocks::HasCompetingLock() (src/coordinator/transaction/implicit_locks.cc, aea2cc9) counts every table lock of the cluster
that is not granted yet, so WaitForBlockingTableLocks() waits for all of kMaxTotalBackoff.
- Repeats: 3 of 3 runs; control 0 of 1; 45c4b11 0 of 2.

Fix: the retry waits until the transactions that were waiting for its rows have finished, which the data nodes name in the check that aborts it. The wait for any ungranted lock had only
approximated that, for [two migrations of different tables](../ddl/two_migrations_abort_each_other_for_20_s.md). An earlier fix applied it from the second abort on, and left pairs that took 8.7 s.
The bug was in no release. `GlobalLockTest.ARetryWaitsForItsRowWaitersButNotForAnUnrelatedTable` covers it too.

Test: `tests/regressions/retries/retry_waits_for_unrelated_table_lock.py`.
