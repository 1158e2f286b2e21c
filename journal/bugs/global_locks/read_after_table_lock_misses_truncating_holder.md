# A read after LOCK TABLE misses the commit of the previous holder, if that one locked the empty table with TRUNCATE

Found by the model-run tests of the area `contention`. Line numbers are those of the tested commit.

- Severity: wrong answer (a regression of "Only lock an empty table without indexes in TRUNCATE")
- Trigger: plain use
- Promise: G28
- Expected: the read sees the holder's row or gets 40001, as on 7fa759d and if the truncated table has a row (the control).
- Got: LOCK TABLE waits for the holder, the read misses its row, and both transactions record the same batch.
- Cause: TransactionLocks::RecordChanges() recognizes DDL as a previous holder by the table's definition version, because LockTables()
  does not set protects_all_reads. After IsRedundantTruncate() (src/sql/ddl/ddl.cc) there is no new definition, no recorded release
  and no use of the table.
- Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.

Fix: such a TRUNCATE also takes the lock of LOCK TABLE, whose release the manager records. That costs one round trip.

Test: `tests/regressions/global_locks/read_after_table_lock_misses_truncating_holder.py`.
