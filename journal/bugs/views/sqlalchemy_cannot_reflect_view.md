# SQLAlchemy cannot reflect any view, so MetaData.reflect(views=True) and autoload of a view fail

Found by the model-run tests of the area `applications`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C2, C14
- Expected: The columns id and balance, as on PostgreSQL 15.
- Got: 42703, column "id" of relation "balances" does not exist. SQLAlchemy's own dialect suite fails in test_get_columns.
- Cause: src/sql/catalog/catalog_functions.cc:227-232: pg_get_serial_sequence() finds no column in a view, where PostgreSQL
    returns NULL. SQLAlchemy guards the call with attidentity != '', but that condition is evaluated later
    (see queries/subquery_key_ignores_guard).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `pg_get_serial_sequence()` returns NULL for a view's column.

Test: `tests/regressions/views/sqlalchemy_cannot_reflect_view.py`.
