# Each backup exits with 1, and its restore omits the trigger, if a trigger's WHEN selects a field of a function's result

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the selection is printed as `(f()).field`, which also repairs existing triggers. CREATE TRIGGER binds its printed condition, as other DDL does. No cost.

Test: `tests/regressions/backup/restore_omits_trigger_with_field_selection.py`.
