# A function's name ignores an earlier extension in search_path

Found by a model-run tester, in a comparison with PostgreSQL 15. d0d242a9 and 3f5e11b6 have it too. The test's docstring has the promise, the symptom and the cause.

Fix: `ResolveRoutine()` does not return a routine that a built-in function hides. [The related bug](statement_selects_hidden_function.md) has the cost.

Test: `tests/regressions/routines/function_name_ignores_extension_in_search_path.py`.
