"""After another session has raised the MINVALUE of a cached sequence, every nextval() of a session fails with "reached maximum value".

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, D16
Expected: the next value, as in PostgreSQL, which discards cached values after ALTER SEQUENCE.
Got: 2200H on each of 20 calls.
Cause: src/sql/catalog/sequence_state.cc:70-71 keeps a block of an older definition, and lines 82-89 do not advance past a value
that is out of range.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, try_execute


def reproduce(is_control):
    with open_sessions() as (_, writer, migration):
        execute_each(writer, "CREATE SEQUENCE ids CACHE 10", "SELECT nextval('ids')")
        migration.execute("SELECT setval('ids', 1000)")
        if not is_control:
            migration.execute("ALTER SEQUENCE ids MINVALUE 1000 START 1000")
        sqlstates = [try_execute(writer, "SELECT nextval('ids')") for _ in range(20)]
        return [f"{sqlstates.count('2200H')} of 20 calls failed with 2200H"] if "2200H" in sqlstates else []


support.run_reproduction(reproduce)
