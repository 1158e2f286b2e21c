# One UPDATE of a unique column stops all payments to that row with deadlocks, and never finishes

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G24, Q1, G18
- Expected: as in PostgreSQL 15 and on 45c4b11, a payment (insert a referencing row, then update the
  balance) gets no 40P01 from an UPDATE of the account's email that is waiting.
- Got: the payments fall from hundreds per second to none, all fail with 40P01, and the UPDATE still
  waits after 10 s.
- Cause: WriteRowOperator (src/sql/executor/write_operators.cc) now upgrades kNoKeyUpdate to kUpdate
  for a changed unique key, and keeps kNoKeyUpdate while it waits for the kKeyShare holders. Each of
  those then deadlocks on its own UPDATE, and is the younger one. LockTable::Acquire() grants new
  kKeyShare requests ahead of the waiting upgrade, so the victims return before the last one leaves.
  PostgreSQL requests the final mode at once, and blocks no other UPDATE while it waits.
- Repeats: 3 of 3 runs; control 0 of 1; 45c4b11 0 of 2.

Fix: An UPDATE that assigns a unique column compares it with the visible row first, and requests its final lock mode at once.
Cost: one more read for such an UPDATE. The fix of row_locks/row_lock_does_not_protect_referenced_unique_key had introduced the
upgrade.

Test: `tests/regressions/row_locks/unique_column_update_stops_payments.py`.
