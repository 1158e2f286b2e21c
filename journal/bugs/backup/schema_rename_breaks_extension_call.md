# A view that calls extensions.digest() fails after its schema is renamed, or its extension is moved, and then each backup exits with 1

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/backup/schema_rename_breaks_extension_call.py`.
