# A restore that exits with 0 binds a check, a default or a view to an overload that was created after it, so they change their meaning

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/backup/restore_binds_later_overload.py`.
