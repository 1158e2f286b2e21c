"""A function fails if an outer join or lag() makes its parameter of a NOT NULL domain NULL in a result field of that domain.

Severity: needless failure
Trigger: rare use
Promise: docs/functions.md: functions and domains work as in PostgreSQL.
Expected: the rows (1, 7) and (2, NULL), as in PostgreSQL 15 and in d0d242a9. The value has the domain already, so it is not checked again.
Got: 23502.
Cause: since 76b3d28c, LacksDomains() and Interpreter::MayReadFields() ignore the parameters and scalar variables that have a domain.
Control: the value is a column of that domain.
"""

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE DOMAIN amount AS int NOT NULL; CREATE TABLE days (day int); INSERT INTO days VALUES (1), (2)")
        connection.execute("CREATE TABLE fees (first_fee amount); INSERT INTO fees VALUES (7)")
        connection.execute(f"""
            CREATE FUNCTION list_fees(first_fee amount) RETURNS TABLE (day int, fee amount) LANGUAGE sql AS
            'SELECT day, charge.value FROM days LEFT JOIN (SELECT first_fee AS value {"FROM fees" if is_control else ""}) charge ON day = 1'""")
        try:
            rows = connection.execute("SELECT * FROM list_fees(7) ORDER BY 1").fetchall()
        except psycopg.errors.NotNullViolation as error:
            return [f"list_fees(7) got {error.sqlstate}: {error}"]
        return [] if rows == [(1, 7), (2, None)] else [f"list_fees(7) returned {rows}"]


support.run_reproduction(reproduce)
