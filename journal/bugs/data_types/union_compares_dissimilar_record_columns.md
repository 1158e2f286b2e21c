# A set operation compares the record columns of subqueries despite different field types, and can drop a row

Suspected by a model that read the code, and reproduced by the model that fixed it.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: 42804, as in PostgreSQL 15.
- Got: (0) equals (2000-01-01).
- Cause: UnionFieldCheck and CombineOperands() (src/sql/binder/bind_common_table.cc) examine only row constructors and whole rows.
- Repeats: every run.

Fix: the evaluator compares the field types that each record value carries. If a statement constructs dissimilar records, `AddRecordChecks()` sorts the input
of each node with a record key and compares adjacent rows, so each record is evaluated once. A recursive `UNION` has no such input: as in PostgreSQL, it checks the records whose hashes are equal.

Attempt: a4fc854e used `FindRowStructure()`, which follows a column to its row. It was reverted, because valid queries failed with
[`EXCEPT` and `INTERSECT`](../data_types/except_refuses_distinct_records.md) and with [`UNION`](../data_types/union_runs_guarded_subquery.md).
That commit has further cases in `tests/sql/cases/union_field_types.sql`; those that expect the error were reverted with it.
A fix must raise the error when two records are compared, and evaluate each record once.

Test: `tests/regressions/data_types/union_compares_dissimilar_record_columns.py`.
