"""ALTER COLUMN ... TYPE ... USING on a generated column stores values that differ from its generation expression.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: D12, Q1
Expected: the statement is refused, as in PostgreSQL 15.20, or the column still equals its expression.
Got: `doubled` is 0 where `amount * 2` is 20.
Cause: src/sql/ddl/table_alteration.cc:220-223 applies USING without checking column.is_generated.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, try_execute


def reproduce(is_control):
    with open_sessions(1) as (_, connection):
        connection.execute("CREATE TABLE entries (amount int, doubled int GENERATED ALWAYS AS (amount * 2) STORED);"
                           "INSERT INTO entries VALUES (10)")
        try_execute(connection, "ALTER TABLE entries ALTER doubled TYPE bigint" + ("" if is_control else " USING 0"))
        doubled = support.fetch_value(connection, "SELECT doubled FROM entries")
        return [] if doubled == 20 else [f"doubled is {doubled}, expected 20"]


support.run_reproduction(reproduce)
