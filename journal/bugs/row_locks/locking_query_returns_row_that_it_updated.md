# SELECT ... FOR UPDATE returns a row that a function in its select list has updated, where PostgreSQL omits it

Found by a model-run tester of READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: none yet.

Test: `tests/regressions/row_locks/locking_query_returns_row_that_it_updated.py`.
