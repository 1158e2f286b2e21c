# INSERT ... SELECT behind a row lock gets 23505 for a key that the lock's previous holder has deleted

Found by the model-run tests of the area `accounting`.

- Severity: wrong
- Trigger: plain use
- Promise: P2, G9, G19
- Expected: in "UPDATE accounts ...; INSERT INTO holds SELECT ... FROM customers", sent as one string,
  the UPDATE waits for the previous holder. That holder deletes the key, so the INSERT succeeds.
- Got: the UPDATE returns the holder's balance, and the INSERT fails with 23505 for the row that the
  same commit has deleted. The client sees half of that transaction, and does not retry.
- Cause: RequestAccess::Insert() reports a duplicate that it has not locked as an unlocked read.
  FragmentStream::RecordStableRead() (src/coordinator/transaction/fragment_stream.cc) attributes it
  to the fragment's scanned_table_ids, and CollectScannedTables()
  (src/sql/planner/fragment_builder.cc) omits the target of an insertion. So if the source table is
  rarely written and on the same group, the snapshot moves past the deletion.
- Repeats: 6 of 6 runs on 5a984fe; control (VALUES instead of SELECT) 0 of 2; 45c4b11 0 of 1.

Fix: a fragment's list is empty, or has every table that the fragment scans, searches for conflicts or writes (`ListReadTables()`). That covers each
operator that can report an unlocked read: `Scan`, `FindConflict`, `WriteRow` and `WriteEntry`. `LockKey`, which checks foreign keys, reports none.

Cost, not measured: a fragment that reads a rarely used table and writes a frequently used one now has an ordinary unlocked read. Its transaction
is repeated if its snapshot has to move, as after a read of the frequently used table.

Test: `tests/regressions/transactions/insert_select_reports_deleted_duplicate.py`.
