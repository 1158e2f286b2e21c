# DROP DATABASE WITH (FORCE) gives 55006 after 5 s if a connection pool replaces the sessions that it terminates

Found at 3f5e11b6 by the model-run tests of the area `migrations` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/ddl/forced_drop_database_fails_beside_pool.py`.
