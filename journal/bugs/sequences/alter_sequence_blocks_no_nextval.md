# ALTER SEQUENCE does not block nextval, so a migration that restarts or replaces a sequence at its current position repeats IDs

Found at 3f5e11b6 by the model-run tests of the area `migrations` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/sequences/alter_sequence_blocks_no_nextval.py`.
