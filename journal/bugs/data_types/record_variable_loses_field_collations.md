# A record variable loses the collations of its fields in some assignments

Found by a model-run comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Open. A row value has no collations, so `Variables::ListAsciiOnlyFields()` derives them from the assigned expression: a variable, a routine's result, an array's element, or a `ROW()` of variables.
It has no source for a subquery's column, an argument of type `record`, a nested row, or a computed field. The binder would have to return the fields' collations in `ResultColumn`, and pass them in a call.

Test: `tests/regressions/data_types/record_variable_loses_field_collations.py`.
