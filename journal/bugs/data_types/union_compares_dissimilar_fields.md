# UNION compares fields of different types, and can drop a row, where PostgreSQL gives 42804

Suspected by a model that read the code, and reproduced by the model that fixed it.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: 42804, as in PostgreSQL 15, if two rows are equal before such a field.
- Got: (1) and (1.0) both remain, and (0) replaces (2000-01-01).
- Cause: the values of a record have no types, and CombineOperands() checked the field types only for INTERSECT and EXCEPT.
- Repeats: every run.

Fix: UnionFieldCheck in src/sql/binder/bind_common_table.cc adds the field's type as a hidden column, and fails if two rows first
differ in it. Only such a UNION pays for that sort. It needs row constructors or whole-row references without a volatile call in
all operands: the binder does not know the field types of a subquery's record column. Types that compare without conversion, such
as integer and bigint, are still accepted. `tests/sql/cases/union_field_types.sql` has further cases.

Test: `tests/regressions/data_types/union_compares_dissimilar_fields.py`.
