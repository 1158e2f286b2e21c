# An INSERT behind a row lock gets 23505 for a key that the lock's previous holder has deleted

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G9, G19, P2
- Expected: in "UPDATE accounts ...; INSERT INTO holds ...", sent as one string, the INSERT follows
  the UPDATE, which waits for the previous holder. That holder deletes the key, so the INSERT
  succeeds, as it does on 45c4b11.
- Got: the UPDATE returns the previous holder's balance, and the INSERT fails with 23505 for the row
  that the same commit has deleted. The client sees half of that transaction, and does not retry.
- Cause: RequestAccess::Insert() (src/datanode/request_access.cc) now returns "duplicate" for a row
  that another transaction has only locked. It takes no lock and records no unlocked read, so the
  result of a statement that was started early survives the move of the snapshot.
- Repeats: 3 of 3 runs; control 0 of 1; 45c4b11 0 of 1.

Fix: A duplicate that is found without a lock counts as an unlocked read, so the snapshot cannot move past it. The fix of
row_locks/duplicate_insert_waits_for_row_locks had introduced the bug.

Test: `tests/regressions/transactions/pipelined_insert_reports_deleted_duplicate.py`.
