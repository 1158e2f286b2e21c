# GRANT, DROP and regprocedure take a user's function that a built-in function hides

Found by a model-run comparison with PostgreSQL 15, during the fix of [a related bug](function_name_ignores_extension_in_search_path.md). The test's docstring has the promise, the symptom and the cause.

Fix: calls, `ResolveRoutine()` and `IsRoutineVisible()` all take the position of built-in functions from `ListSchemasBeforeBuiltIn()`.
Cost: a statement that names a hidden function needs its schema, as in PostgreSQL. Without it, the statement acts as if the user's function did not exist, so `DROP FUNCTION` gives 42883 where PostgreSQL gives 2BP01.

Test: `tests/regressions/routines/statement_selects_hidden_function.py`.
