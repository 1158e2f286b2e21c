# DROP COLUMN ... CASCADE drops a view that uses the table only in a whole-row reference, such as to_jsonb(t)

Found by the model-run tests of the area `operations`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use (Django's migrations drop columns with CASCADE)
- Promise: Q1, D13
- Expected: as in PostgreSQL, the view remains, and its documents lack the column.
- Got: the view is dropped. Without CASCADE the statement gives 2BP01, and ALTER COLUMN TYPE gives 0A000. Columns that were added after
  the view are exempt, but only until a backup or a dump is restored, so a migration that keeps the view in the source drops it in the copy.
- Cause: BindViewDefinition() (src/sql/binder/binder.cc:118) records each column of an expanded whole-row reference in used_columns.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `ListDependentViews()` binds the view, and ignores a column that only whole-row references use. That covers the views of
earlier releases too. A view that returns a record or selects a field of one still depends on all columns.
`tests/sql/cases/object_dependencies.sql` has further cases.

Test: `tests/regressions/views/drop_column_drops_whole_row_view.py`.
