# One idle transaction blocks all writers of a table, if it began to write while a DDL statement was waiting for another writer

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G26, D2 (docs/locks.md: a forgotten open transaction blocks the DDL, but not the table)
- Expected: the INSERT of another row finishes.
- Got: it still waits after 10 s.
- Cause: src/manager/global_lock_table.cc:187-190 moves from kAnnounced to kDraining once, and never back. The draining request stops
new writers and waits without limit for those that began under kAnnounced (src/coordinator/transaction/implicit_locks.cc:39-53).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the coordinator replaces a request that has been draining for 2 s by a new one, which admits writers again. The timeout doubles each
time, so slow writers cannot starve the DDL. Writers still wait for that long, and one that has queued at the manager, because it holds
other locks, waits for the DDL.

Test: `tests/regressions/ddl/idle_transaction_blocks_table_behind_ddl.py`.
