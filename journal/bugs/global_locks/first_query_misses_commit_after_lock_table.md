# A transaction's first query misses a commit that was acknowledged before it, if LOCK TABLE or SET CONSTRAINTS came earlier

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: P1, Q1 (docs/locks.md: the first query fixes the snapshot, and LOCK TABLE is no query)
- Expected: 1 row, as in PostgreSQL under REPEATABLE READ.
- Got: 0 rows.
- Cause: these statements take the snapshot (src/coordinator/session/statement/utility_statements.cc:333,340), and the first query
renews an unused one only after a wait (src/coordinator/session/statement/statement_runner.cc:111-116).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: until the first query, a statement that has arrived after the snapshot was taken renews it (`NeedsSnapshot()`), which costs a round trip to the
manager. A transaction with its own DDL thus learns of concurrent DDL at that statement, and not only at its commit.

Test: `tests/regressions/global_locks/first_query_misses_commit_after_lock_table.py`.
