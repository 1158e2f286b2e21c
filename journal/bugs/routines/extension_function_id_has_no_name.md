# The rows of extensions' functions in pg_proc have IDs that most functions do not resolve

Found by a model-run tester, in a comparison with PostgreSQL 15. It is a regression of d97f488b. The test's docstring has the promise, the symptom and the cause.

Fix: every function that takes a routine's OID resolves it through `FindRoutine()`, and a listed signature converts back to its OID.
The OIDs come from the static list of extensions, so a `GRANT` does not shift them. Cost: each such call copies one definition.

Test: `tests/regressions/routines/extension_function_id_has_no_name.py`.
