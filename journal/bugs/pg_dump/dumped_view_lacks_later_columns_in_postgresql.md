# In PostgreSQL, a dumped view with both `*` and to_jsonb(t) lacks the columns that its table gained after CREATE VIEW

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: wrong (docs/clients.md states this limit)
- Trigger: plain use
- Promise: C3
- Expected: the view returns the same document in PostgreSQL 15, as it does after a restore into Snapshard.
- Got: the dump loads without an error, and the document lacks the later column.
- Cause: FormatViewQuery() (src/sql/binder/view_format.cc) replaces the table by a subquery with its original columns. Only Snapshard
  interprets the alias "whole row" in that subquery.
- Repeats: 4 of 4 runs; control 0 of 1.

Fix: a relation with a whole-row reference, or in a view with `GROUP BY`, stays in the printed query. Column aliases give its
columns their original names, and each `*` becomes a list. The subquery remains where that could change the meaning: with
`NATURAL`, `TABLE`, `ROW(t.*)`, a field of a record, or aliases of columns or of a join.

Test: `tests/regressions/pg_dump/dumped_view_lacks_later_columns_in_postgresql.py`.
