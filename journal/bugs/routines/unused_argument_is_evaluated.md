# An unused argument of an SQL function is evaluated

Found by a model-run tester, which compared results with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/unused_argument_is_evaluated.py`.
