# At READ COMMITTED, a whole transaction's write by primary key misses the row of a FOR KEY SHARE holder that committed between its snapshot and its lock

Found by a model-run tester of the fixes for READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. A model-run review had suspected it. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/read_committed/whole_transaction_misses_unawaited_commit.py`.
