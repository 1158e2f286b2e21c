# A record variable loses the collations of its fields in some assignments

Found by a model-run comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fixed, at first by paths that the binder derived. Those missed some rows, and [the value now carries the collations](dynamic_row_loses_field_collations.md).

Tests: `tests/regressions/data_types/record_variable_loses_field_collations.py`, `tests/sql/cases/collation_letter_case.sql`.
