# A record variable loses the collations of its fields in some assignments

Found by a model-run comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fixed. The binder derives the paths of the fields with the collation C, nested ones included, and returns them in `ResultColumn` and from `BindSimpleQuery()`.
A call passes those of its `record` arguments as one additional input, which `EXPLAIN` can show.

Left different: [rows whose type only the execution determines](dynamic_row_loses_field_collations.md).

Tests: `tests/regressions/data_types/record_variable_loses_field_collations.py`, `tests/sql/cases/collation_letter_case.sql`.
