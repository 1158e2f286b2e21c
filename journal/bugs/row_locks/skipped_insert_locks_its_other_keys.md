# A row that ON CONFLICT DO NOTHING skips keeps a lock on its other, absent key

Found by a model-run tester of the core, twice in 30,000 statements of random interleavings that also ran on PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/row_locks/skipped_insert_locks_its_other_keys.py`.
