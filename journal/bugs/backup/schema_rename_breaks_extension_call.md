# A view that calls extensions.digest() fails after its schema is renamed, or its extension is moved, and then each backup exits with 1

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: a resolved call ignores its written schema, and is printed with the extension's current one. The functions are built in, so the view also outlives DROP EXTENSION. Existing views work again. No cost.

Test: `tests/regressions/backup/schema_rename_breaks_extension_call.py`.
