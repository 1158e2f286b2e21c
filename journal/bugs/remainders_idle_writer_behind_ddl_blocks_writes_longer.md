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

Fix: none yet.

Test: `tests/regressions/remainders_idle_writer_behind_ddl_blocks_writes_longer.py`.
