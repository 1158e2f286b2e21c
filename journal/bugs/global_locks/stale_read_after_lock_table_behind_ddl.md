# A LOCK TABLE that waited for a TRUNCATE is followed by a read of the truncated rows, so a payment is settled twice

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G28
- Expected: the read after LOCK TABLE sees the empty table or gets 40001; `settled` has 1 row.
- Got: it sees the truncated row, the transaction commits, and `settled` has 2 rows.
- Cause: src/manager/global_lock_table.cc:194-199 reports only releases with protects_all_reads and the table's last use. DDL locks
lack that flag (src/sql/ddl/ddl_steps.cc:57), and a changed definition is not a use (src/manager/catalog_state.cc:48).
src/coordinator/transaction/transaction_locks.cc:48 checks the definition only for writes and row locks.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a change of a locked table's definition since the snapshot counts as a previous holder (`TransactionLocks::RecordChanges()`).

Test: `tests/regressions/global_locks/stale_read_after_lock_table_behind_ddl.py`.
