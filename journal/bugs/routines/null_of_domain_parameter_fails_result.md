# A NULL from an outer join of a domain's parameter fails a function's result

Found by a model-run tester, in a comparison with PostgreSQL 15. It is a regression of 76b3d28c. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/null_of_domain_parameter_fails_result.py`.
