"""ALTER COLUMN ... TYPE bigint leaves a valid check that a stored row violates.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D12, Q1
Expected: 23514, as in PostgreSQL, because the check's operator gives another result for the new type.
Got: the statement succeeds, and an UPDATE that changes no value fails with 23514.
Cause: src/sql/ddl/table_alteration.cc:229 binds the checks again, and lines 241-244 validate none of them unless the table is rewritten.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, try_execute


def reproduce(is_control):
    with open_sessions(1) as (_, connection):
        connection.execute("CREATE TABLE cards (id int PRIMARY KEY, flags int CHECK (flags << 31 <= 0)); INSERT INTO cards VALUES (1, 1)")
        try_execute(connection, "ALTER TABLE cards ALTER flags TYPE bigint" + (" USING flags" if is_control else ""))
        sqlstate = try_execute(connection, "UPDATE cards SET flags = flags")
        return [f"the stored row violates the check: {sqlstate}"] if sqlstate else []


support.run_reproduction(reproduce)
