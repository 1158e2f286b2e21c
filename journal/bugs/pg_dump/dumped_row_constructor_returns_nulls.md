# Loaded into PostgreSQL, a dumped view that groups by a primary key and has ROW(t.*) returns one row of NULLs

Suspected by a model that read the code, and reproduced by a model-run test.

- Severity: wrong (psql prints an error)
- Trigger: ADD COLUMN or RENAME COLUMN after CREATE VIEW
- Promise: C3
- Expected: the view returns the same rows in PostgreSQL 15.
- Got: PostgreSQL gives 42803, and keeps the placeholder that pg_dump has created.
- Cause: IsReplaceableStar() (src/sql/parser/tokens.cc) refused this star, so the dump had a subquery, which has no primary key, in place of the table.
- Repeats: every run.

Fix: the star of `ROW(t.*)` is replaced by a list, like that of `ROW(t.*, 1)`. It has no cost.

Test: `tests/regressions/pg_dump/dumped_row_constructor_returns_nulls.py`.
