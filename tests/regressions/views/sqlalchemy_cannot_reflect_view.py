"""SQLAlchemy cannot reflect any view, so MetaData.reflect(views=True) and autoload of a view fail.

Severity: promise
Trigger: plain use
Promise: C2, C14
Expected: The columns id and balance, as on PostgreSQL 15.
Got: 42703, column "id" of relation "balances" does not exist. SQLAlchemy's own dialect suite fails in test_get_columns.
Cause: src/sql/catalog/catalog_functions.cc:227-232: pg_get_serial_sequence() finds no column in a view, where PostgreSQL
    returns NULL. SQLAlchemy guards the call with attidentity != '', but that condition is evaluated later
    (see queries/subquery_key_ignores_guard).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sqlalchemy

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(
            "CREATE TABLE accounts (id serial PRIMARY KEY, balance bigint); CREATE VIEW balances AS SELECT id, balance FROM accounts")
        inspector = sqlalchemy.inspect(sqlalchemy.create_engine(cluster.urls[0]))
        try:
            column_names = [column["name"] for column in inspector.get_columns("accounts" if is_control else "balances")]
        except sqlalchemy.exc.ProgrammingError as error:
            return [f"get_columns() failed with {error.orig.pgcode}: {error.orig}"]
        return [] if column_names == ["id", "balance"] else [f"get_columns() returned {column_names}"]


support.run_reproduction(reproduce)
