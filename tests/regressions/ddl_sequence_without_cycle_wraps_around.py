"""A NO CYCLE sequence whose range is all of bigint continues at its minimum after its maximum.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D15, Q1
Expected: 2200H after 9223372036854775807.
Got: -9223372036854775808, which it has returned before.
Cause: the offset in src/sql/catalog/sequence_state.cc:27 overflows, so the comparison with the range at line 28 never holds.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, try_execute


def reproduce(is_control):
    with open_sessions(1) as (_, connection):
        execute_each(connection, f"CREATE SEQUENCE ids MINVALUE {1 if is_control else -2**63}", "SELECT nextval('ids')",
                     f"SELECT setval('ids', {2**63 - 1})")
        if try_execute(connection, "SELECT nextval('ids')"):
            return []
        return [f"nextval returned {support.fetch_value(connection, 'SELECT lastval()')} after the maximum"]


support.run_reproduction(reproduce)
