# A restore accepts a configuration with another database name than the source's, which hides the archived database of that name

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the restore compares `database_name` with that of the base backup, as it does the number of groups.

Test: `tests/regressions/archive/restore_with_other_database_name_hides_database.py`.
