# After asyncpg's prepare(), the connection's next statement or transaction misses commits that were acknowledged before it was sent

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: P1, C1
- Expected: A read that is sent after an acknowledged commit sees it, as on PostgreSQL with its default settings.
- Got: The prepared statement, an unrelated query and a new BEGIN block each return the balance from the time of prepare().
- Cause: src/coordinator/session/query/query_execution.cc:101-102. Parse takes the transaction's snapshot. asyncpg ends prepare() with
    Flush and no Sync, so the implicit transaction stays open, and the first execution does not renew the unused snapshot.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a Flush ends an implicit transaction that has executed nothing. Until the first query, a statement that has arrived after the snapshot was taken
renews it (`NeedsSnapshot()`), which costs a round trip to the manager.

Test: `tests/regressions/transactions/asyncpg_prepare_causes_stale_read.py`.
