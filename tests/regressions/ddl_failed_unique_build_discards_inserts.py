"""An acknowledged INSERT ... ON CONFLICT DO NOTHING stores no row, because of a unique index whose build then fails.

Open: see the known issues in README.md.
Severity: loss
Trigger: operator action
Promise: D8, D3
Expected: the row is stored, or its INSERT gets an error.
Got: the INSERT succeeds, CREATE UNIQUE INDEX ends with 57014, and the row is missing.
Cause: src/sql/binder/bind_insert.cc:241-243 takes every unique index as an arbiter, even one in state kBuilding. Lines 227 and 259
check the state.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, run_canceled_build, start_statements


def reproduce(is_control):
    with open_sessions(1) as (cluster, writer):
        writer.execute("CREATE TABLE payments (id int PRIMARY KEY, reference int);"
                       "INSERT INTO payments SELECT n, n FROM generate_series(1, 20000) n")
        statement = f"CREATE {'' if is_control else 'UNIQUE'} INDEX ON payments (reference)"
        with run_canceled_build(cluster, statement, "DELETE FROM payments WHERE id = 0") as build:
            insert = start_statements(writer, "INSERT INTO payments VALUES (-1, 7) ON CONFLICT DO NOTHING", delay_s=1)
        if build.result() and not insert.result(30) and not writer.execute("SELECT 1 FROM payments WHERE id = -1").rowcount:
            return [f"the build failed with {build.result()}, and the acknowledged row with id -1 is missing"]
        return []


support.run_reproduction(reproduce)
