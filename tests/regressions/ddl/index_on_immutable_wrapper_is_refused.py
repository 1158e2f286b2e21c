"""CREATE INDEX gives 0A000 for an IMMUTABLE function whose body can depend on the session, such as a cast from text to date.

Severity: promise
Trigger: plain use
Promise: Q1, Q2; docs/applications.md supports in indexes "An IMMUTABLE function that returns one expression over built-in functions"
Expected: the index is created, as in PostgreSQL, where such a wrapper is the usual way to index these expressions.
Got: 0A000 for the cast to date. The other three cases work.
Cause: the cast depends on DateStyle, and on the time for 'today', so the index could lose entries. See src/sql/ddl/inlined_index_expression.cc.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg
from support import connect, run_reproduction, start_cluster

# The column's type, the result type, the function's body, and two values with the same result.
CASES = [
    ("date", "text", "to_char($1, 'YYYY-MM')", ["2026-04-03", "2026-04-20"]),
    ("text[]", "text", "array_to_string($1, ',')", ["{a,b}", '{"a,b"}']),
    ("state", "text", "$1::text", ["open", "open"]),
    ("jsonb", "date", "($1 ->> 'day')::date", ['{"day": "2026-04-03"}', '{"day": "2026-4-3"}']),
]
CONTROL_CASES = [("text", "text", "lower($1)", ["A", "a"])]


def reproduce(is_control):
    violations = []
    with start_cluster() as cluster:
        connection = connect(cluster.urls[0])
        connection.execute("CREATE TYPE state AS ENUM ('open')")
        for index, (column_type, result_type, body, values) in enumerate(CONTROL_CASES if is_control else CASES):
            connection.execute(f"""
                CREATE TABLE invoices_{index} (id serial PRIMARY KEY, value {column_type});
                CREATE FUNCTION get_key_{index}({column_type}) RETURNS {result_type} IMMUTABLE LANGUAGE sql AS $$ SELECT {body} $$""")
            try:
                connection.execute(f"CREATE UNIQUE INDEX ON invoices_{index} (get_key_{index}(value))")
            except psycopg.Error as error:
                violations.append(f"an index on a wrapper of {body} gave {error.sqlstate}: {error}")
                continue
            insertion = f"INSERT INTO invoices_{index} (value) VALUES (%s) ON CONFLICT DO NOTHING"
            row_counts = [connection.execute(insertion, [value]).rowcount for value in values]
            if row_counts != [1, 0]:
                violations.append(f"under a unique index on {body}, the row counts are {row_counts}, expected [1, 0]")
    return violations


run_reproduction(reproduce)
