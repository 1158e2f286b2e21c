"""Closing a psycopg server-side cursor that ran no query fails with 0A000 and aborts the transaction.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: C1
Expected: As on PostgreSQL, leaving `with connection.cursor("name")` before execute() has no effect, and the transaction commits.
Got: 0A000, system relation "pg_catalog.pg_cursors" is not supported. The transaction's earlier INSERT is rolled back.
Cause: src/sql/system_catalog has no pg_cursors, which psycopg's ServerCursor.close() queries if the cursor has no result.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        try:
            with connection.transaction(), connection.cursor("report") as cursor:
                connection.execute("INSERT INTO payments VALUES (1)")
                if is_control:
                    cursor.execute("SELECT * FROM payments")
        except psycopg.Error as error:
            return [f"closing the cursor failed: {error.sqlstate} {error.diag.message_primary}"]
        return []


support.run_reproduction(reproduce)
