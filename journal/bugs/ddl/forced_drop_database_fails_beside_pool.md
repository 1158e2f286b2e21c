# DROP DATABASE WITH (FORCE) gives 55006 after 5 s if a connection pool replaces the sessions that it terminates

Found at 3f5e11b6 by the model-run tests of the area `migrations` (promise, plain use).

Cause: the statement waited for an empty list of sessions, which a pool refills.

Fix: `FORCE` terminates every session that it sees, but waits only for those of its first list. A later one cannot commit a write, and ends at its next transaction.

Test: `tests/regressions/ddl/forced_drop_database_fails_beside_pool.py`.
