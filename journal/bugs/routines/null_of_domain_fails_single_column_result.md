# A copied NULL of a domain fails a function's only result column

Found by a model-run tester, in a comparison with PostgreSQL 15. d0d242a9 and 3f5e11b6 have it too. The test's docstring has the promise, the symptom and the cause.

Fix: `AddResult()` accepts a NULL from a query's column that has the result's domain. The binder keeps the domain of a padded column, except for `CREATE TABLE AS`, so such a column also selects an overload as in PostgreSQL. No cost.
The binder knows no domain of a variable or of a function's result, so a NULL from those is still checked.

Test: `tests/regressions/routines/null_of_domain_fails_single_column_result.py`.
