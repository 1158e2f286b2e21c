# Behind waiting DDL, each further overlapping idle writer blocks all writers of the table for twice as long: 2 s, 4 s, 8 s, 16 s

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: D2 (docs/locks.md states the doubling, and that a forgotten open transaction blocks the DDL, but not the table)
- Expected: an INSERT of another row beside a waiting CREATE INDEX finishes within 10 s.
- Got: the fourth one still waits after 10 s. A single idle writer causes only one wait of 2 s.
- Cause: TransactionLocks::SendRequest() (src/coordinator/transaction/transaction_locks.cc) doubles drain_timeout without a limit, and
  a draining request blocks new writers while it waits for one that began after its announcement.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a loop refuses a draining request once a writer that it awaits has waited for its client for 8 s. The manager then announces the request again, under a new serial: with the old one,
acknowledgements in flight could grant the lock beside the writers that were admitted meanwhile.

A limit on the doubling was rejected. Two batch jobs with overlapping statements of 20 s would then starve the DDL, which finishes on PostgreSQL and on 45c4b11
(`GlobalLockTest.OverlappingLongStatementsDoNotStarveATableLock`). For writers that overlap without end and each idle for over 8 s, a design must starve the DDL, block the table or abort them.
PostgreSQL blocks the table. docs/locks.md has always promised the first, and that is now the cost.

Test: `tests/regressions/global_locks/idle_writer_behind_ddl_blocks_writes_longer.py`.
