# At READ COMMITTED, a statement that waits for a migration gets the migrated row but the replaced trigger function or view, and stores a mixture

Found at 3f5e11b6 by the model-run tests of the area `history` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/read_committed_write_fires_replaced_trigger.py`.
