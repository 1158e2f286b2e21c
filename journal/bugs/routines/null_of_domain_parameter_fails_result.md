# A NULL from an outer join of a domain's parameter fails a function's result

Found by a model-run tester, in a comparison with PostgreSQL 15. It is a regression of 76b3d28c. The test's docstring has the promise, the symptom and the cause.

Fix: a query that reads a parameter or a variable of a domain counts as one that uses a domain.
Cost: values do not carry their domain, so any NULL field of such a query's row is accepted again, as in d0d242a9. A write to a table checks each value.

Test: `tests/regressions/routines/null_of_domain_parameter_fails_result.py`.
