# A restore, or a second one, omits or rebinds a call in a stored definition

Found by a model's reading of the code, during the fix of `backup/restore_rebinds_function_in_index`. The test's docstring has the symptom and the cause.

Fix: see `journal/bugs/backup/restore_rebinds_function_in_index.md`.

Test: `tests/regressions/backup/restore_changes_stored_calls.py`.
