# After a backup and a restore that both exit with 0, a generated column, an index or a check that calls a function has another meaning

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/backup/restore_rebinds_function_in_index.py`.
