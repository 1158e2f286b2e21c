# A view that was restored with generated column aliases returns wrong documents in PostgreSQL after a further ADD COLUMN

Found by the model-run tests of the area `schemas`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use: RENAME COLUMN, a restore, ADD COLUMN, and pg_dump into PostgreSQL
- Promise: C3. The limit in docs/clients.md covers views with column aliases, but the user wrote none.
- Expected: the view returns the same document in PostgreSQL 15.
- Got: the dump loads without an error, and the document has the former column name and lacks the new column. 7fa759d fails too.
- Cause: the aliases that FormatColumnAliases() printed set ColumnSyntax::has_implicit_matching in the restored view, so
  FormatViewQuery() (src/sql/binder/view_format.cc) uses the subquery again.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: FormatViewQuery() replaces a relation's list of column aliases by a complete one, which keeps the listed names, omits dropped columns
and adds later ones. That also covers lists that the user wrote.

Test: `tests/regressions/pg_dump/dump_of_restored_view_has_wrong_fields.py`.
