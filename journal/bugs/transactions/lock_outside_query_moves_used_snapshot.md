# After a query of the system catalogs, an advisory lock in an argument of EXECUTE replaces the transaction's snapshot

Found by the model-run tests of the area `accounting`.

- Severity: wrong, minor
- Trigger: plain use, but an unusual statement
- Promise: G15, C15, P2 (docs/locks.md: "The transaction's first query fixes its snapshot")
- Expected: a transaction that has not seen another one's new table does not see its update either,
  or gets 40001, as when a SELECT takes the lock (the control).
- Got: it sees the update, and the repeated query of pg_class finds the table.
- Cause: a first query that reads only system tables leaves SnapshotUse::kFirstQueryWithoutTables
  (src/coordinator/session/state/transaction_block.h) until the next RecordQuery(). A lock that
  precedes that call, in an argument of EXECUTE or in CREATE TABLE AS, makes
  RefreshSnapshotWithinQuery() take the earlier query for its own.
- Repeats: 3 of 3 runs on 5a984fe; control 0 of 1; 45c4b11 1 of 1. CREATE TABLE AS was not shown.

Fix: `TransactionBlock::FixUsedSnapshot()` ends that state before DDL and before the arguments of `EXECUTE`. A lock in them then counts as one
after the first query. Cost: such a transaction can get 40001, as the control does.

Test: `tests/regressions/transactions/lock_outside_query_moves_used_snapshot.py`.
