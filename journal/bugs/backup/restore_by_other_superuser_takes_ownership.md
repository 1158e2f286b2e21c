# A restore by another superuser than `snapshard` gives that role the administrator's objects and stored settings, and exits with 0

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the restore sets its role to the administrator. No cost.

Test: `tests/regressions/backup/restore_by_other_superuser_takes_ownership.py`.
