# A transaction's first query sees the commits since its earlier DDL, also if that was rolled back to a savepoint

Found by seed 109006 of the SQL simulation of 599d543. It came with [the renewal after LOCK TABLE](../global_locks/first_query_misses_commit_after_lock_table.md).

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: no row that was inserted after the DDL, as in PostgreSQL 15 under REPEATABLE READ and in 45c4b11.
- Got: the later row.
- Cause: TransactionBlock::NeedsSnapshot() renews the snapshot for each statement up to the first query. That is right after LOCK TABLE,
  which takes no snapshot in PostgreSQL, but not after DDL, which does.

Fix: after DDL, even failed or rolled back, a query keeps the snapshot. Further DDL, a lock, or a first query's wait for a table still renews it. That differs
from PostgreSQL, but the released documents promise it: a migration can lock a second busy table, and then fill it. The script's `CASES` were run on PostgreSQL
15.

Test: `tests/regressions/transactions/query_after_ddl_sees_later_commits.py`.
