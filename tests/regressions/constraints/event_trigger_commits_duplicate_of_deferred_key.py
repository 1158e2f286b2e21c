"""If an event trigger truncates or rewrites a table with a deferred unique key and then inserts duplicates, they commit.

Severity: wrong
Trigger: plain use
Promise: D10, D12
Expected: the transaction fails, with 23505 at its commit as in PostgreSQL 15, or with 55006.
Got: it commits, and two rows have the same value of the unique key.
Cause: CheckDdlKeepsPendingKeys() in src/sql/ddl/deferred_constraints.cc compares the catalogs before and after the whole statement, including its event triggers. It takes a new storage ID for a rewrite by CREATE TABLE, and removes the checks of the rows that the trigger wrote after its own TRUNCATE or rewrite.
"""

import psycopg

import support


def reproduce(is_control):
    violations = []
    statements = ["DELETE FROM steps"] if is_control else ["TRUNCATE steps", "ALTER TABLE steps ALTER fee TYPE text"]
    with support.start_cluster() as cluster, support.connect(cluster.urls[0]) as connection:
        for statement in statements:
            connection.execute(f"""
                CREATE TABLE steps (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED, fee int);
                CREATE FUNCTION refill() RETURNS event_trigger LANGUAGE plpgsql
                    AS 'BEGIN {statement}; INSERT INTO steps VALUES (1, 1), (2, 1); END';
                CREATE EVENT TRIGGER refill ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION refill()""")
            try:
                connection.execute("CREATE TABLE other (id int)")
            except (psycopg.errors.UniqueViolation, psycopg.errors.ObjectInUse):
                pass
            rows = connection.execute("SELECT id, rank FROM steps ORDER BY id").fetchall()
            if rows:
                violations.append(f"after {statement}, the duplicates {rows} have committed")
            connection.execute("DROP EVENT TRIGGER refill; DROP FUNCTION refill; DROP TABLE IF EXISTS steps, other")
    return violations


support.run_reproduction(reproduce)
