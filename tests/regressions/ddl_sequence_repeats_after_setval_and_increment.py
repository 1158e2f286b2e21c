"""After setval(..., false) and ALTER SEQUENCE ... INCREMENT, nextval returns values below the one that was set, and repeats one.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D15, Q1
Expected: 1, 11, 21, and then 22, 23, ...
Got: 1, 11, 21, and then 13, 14, ..., 21, 22.
Cause: src/sql/catalog/sequence_state.cc:101 does not record is_called, so src/sql/ddl/sequences.cc:154-157 subtracts the old
increment from a position that no nextval has advanced.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, try_execute


def reproduce(is_control):
    with open_sessions(1) as (_, connection):
        connection.execute("CREATE SEQUENCE ids INCREMENT 10")
        values = [support.fetch_value(connection, "SELECT nextval('ids')") for _ in range(3)]
        connection.execute("SELECT setval('ids', 21)" if is_control else "SELECT setval('ids', 22, false)")
        try_execute(connection, "ALTER SEQUENCE ids INCREMENT 1")
        values += [support.fetch_value(connection, "SELECT nextval('ids')") for _ in range(10)]
        return [] if len(set(values)) == len(values) else [f"nextval repeated a value: {values}"]


support.run_reproduction(reproduce)
