"""A function fails if an outer join makes a value of a NOT NULL domain NULL in its only result column, which has that domain.

Severity: needless failure
Trigger: rare use
Promise: docs/functions.md: functions and domains work as in PostgreSQL.
Expected: the rows 7 and NULL, as in PostgreSQL 15. The value has the domain already, so it is not checked again.
Got: 23502.
Cause: Interpreter::AddResult() converts a scalar result with all checks of its domain. Only CheckFieldDomains() accepts a copied NULL.
Control: the result has a second column.
"""

import psycopg

import support


def check_result(url, is_control):
    connection = support.connect(url)
    connection.execute("CREATE DOMAIN amount AS int NOT NULL; CREATE TABLE days (day int); INSERT INTO days VALUES (1), (2)")
    connection.execute("CREATE TABLE fees (day int, fee amount); INSERT INTO fees VALUES (1, 7)")
    connection.execute(f"""
        CREATE FUNCTION list_fees() RETURNS TABLE (fee amount{", day int" if is_control else ""}) LANGUAGE sql AS
        'SELECT fee{", day" if is_control else ""} FROM days LEFT JOIN fees USING (day)'""")
    try:
        rows = connection.execute("SELECT fee FROM list_fees() ORDER BY 1").fetchall()
    except psycopg.errors.NotNullViolation as error:
        return [f"list_fees() got {error.sqlstate}: {error}"]
    return [] if rows == [(7,), (None,)] else [f"list_fees() returned {rows}"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        return check_result(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
