"""CREATE INDEX gives 42P17 for an IMMUTABLE function that formats a date, an array or an enum, although no setting changes its result.

Severity: promise
Trigger: plain use
Promise: Q1, Q2; docs/applications.md supports in indexes "An IMMUTABLE function that returns one expression over built-in functions"
Expected: an index whose keys are the same in every session, and 0A000 for a body that does depend on the session.
Got: 42P17 "functions in index expression must be marked IMMUTABLE" for both.
Cause: BindRowExpression() refused each stable function in the inlined body, whatever the types of its arguments.
"""

import sql_support
import support

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'paid');
CREATE TABLE invoices (id int PRIMARY KEY, day date, tags text[], state state, paid_at timestamptz, paid_times timestamptz[]);
"""


def create_index(name, column, column_type, body):
    return f"""CREATE FUNCTION {name}({column_type}) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT {body} $$;
               CREATE UNIQUE INDEX ON invoices ({name}({column}))"""


def insert_row(row_id, column, value, row_count):
    return f"INSERT INTO invoices (id, {column}) VALUES ({row_id}, '{value}') ON CONFLICT DO NOTHING", f"INSERT 0 {row_count}"


CASES = [
    # That zone has skipped 1994-12-31.
    [(create_index("get_month", "day", "date", "to_char($1, 'YYYY-MM')"), "CREATE INDEX"), ("SET TimeZone = 'Pacific/Kiritimati'", "SET"),
     insert_row(1, "day", "1994-12-31", 1), ("RESET TimeZone", "RESET"), insert_row(2, "day", "1994-12-01", 0),
     ("DELETE FROM invoices", "DELETE 1"), insert_row(2, "day", "1994-12-01", 1), insert_row(3, "day", "1995-01-01", 1)],
    [(create_index("join_tags", "tags", "text[]", "array_to_string($1, ',')"), "CREATE INDEX"),
     insert_row(4, "tags", "{a,b}", 1), insert_row(5, "tags", '{"a,b"}', 0)],
    [(create_index("get_label", "state", "state", "$1::text"), "CREATE INDEX"), insert_row(6, "state", "open", 1),
     ("ALTER TYPE state RENAME VALUE 'open' TO 'sent'", "ALTER TYPE"), insert_row(7, "state", "sent", 0),
     ("ALTER TYPE state RENAME VALUE 'paid' TO 'open'", "ALTER TYPE"), insert_row(7, "state", "open", 1)],
    *([(create_index("get_key", *arguments), "ERROR 0A000")] for arguments in [
        ("day", "date", "to_char($1, 'YYYY-MM OF')"), ("paid_at", "timestamptz", "to_char($1, 'YYYY-MM')"),
        ("paid_times", "timestamptz[]", "array_to_string($1, ',')"), ("paid_at", "timestamptz", "concat($1)"),
        ("paid_at", "timestamptz", "$1 || ''::text"), ("day", "date", "concat($1, now())")]),
]
CONTROL_CASES = [[(create_index("get_tag", "tags", "text[]", "lower($1[1])"), "CREATE INDEX")]]

support.run_reproduction(lambda is_control: sql_support.check_cases(SCHEMA, CONTROL_CASES if is_control else CASES))
