# A function returns a computed field that violates a NOT VALID check of its domain

Left by the fix of [result_row_skips_domains](result_row_skips_domains.md), and confirmed by a model-run comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fix: a query's result has the domain that the binder derives for each column, and only a column with the field's domain skips the check.
Cost: one more vector for each query of a routine that returns rows.

Rows, arrays and the results of functions do not carry their domains. So the check is still skipped for a `record` variable, and for a query that uses a row value, an array of a domain, or a function that returns a row or a domain.
Checking those would fail a function that merely passes stored rows on. A write to a table checks each value.

Test: `tests/regressions/routines/result_row_skips_unvalidated_check.py`.
