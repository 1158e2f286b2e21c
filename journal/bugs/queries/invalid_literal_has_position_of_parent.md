# An invalid literal has the error position of its parent

Found by a model-run tester, which compared results with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/queries/invalid_literal_has_position_of_parent.py`.
