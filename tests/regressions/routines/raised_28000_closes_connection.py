"""A function or trigger that raises invalid_authorization_specification (28000), as a login or tenant check does, ends the client's session.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: F1; docs/functions.md lists RAISE as supported; docs/sql.md ends a session with 28000 only when its role is dropped
Expected: as in PostgreSQL, an ordinary error, after which ROLLBACK TO keeps the transaction's earlier work.
Got: FATAL and a closed connection. The open transaction, the session's advisory locks and its LISTEN are lost.
Cause: src/coordinator/session/protocol/session.cc:300 recognizes a dropped role by this SQLSTATE alone.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support

SCHEMA = """
CREATE TABLE attempts (id int PRIMARY KEY);
CREATE FUNCTION reject_login(code text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN RAISE 'invalid user or password' USING ERRCODE = code; END $$;
"""


def reproduce(is_control):
    code = "28P01" if is_control else "28000"
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("BEGIN; INSERT INTO attempts VALUES (1); SAVEPOINT login")
        try:
            connection.execute("SELECT reject_login(%s)", [code])
            return [f"expected {code}, got no error"]
        except psycopg.Error as error:
            if connection.closed or error.sqlstate != code:
                return [f"expected {code} on an open connection, got {error.sqlstate}, closed={connection.closed}: {str(error).splitlines()[0]}"]
        connection.execute("ROLLBACK TO login; COMMIT")
        row_count = support.fetch_value(connection, "SELECT count(*) FROM attempts")
        return [] if row_count == 1 else [f"expected 1 row in attempts, got {row_count}"]


support.run_reproduction(reproduce)
