# A copied NULL of a domain fails a function's only result column

Found by a model-run tester, in a comparison with PostgreSQL 15. d0d242a9 and 3f5e11b6 have it too. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/null_of_domain_fails_single_column_result.py`.
