"""VALIDATE CONSTRAINT succeeds for a check that a row violates, while the online build of that check is still scanning.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D13, D1
Expected: it waits for the build and then fails with 42704, or fails at once.
Got: it succeeds, and ADD CONSTRAINT then fails with 23514.
Cause: src/sql/ddl/table_alteration.cc:308-312 takes every state but kNotValid as valid, including kBuilding, and locks no table.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from ddl_support import open_sessions, start_statements, try_execute


def reproduce(is_control):
    with open_sessions() as (_, builder, validator):
        builder.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int);"
                        "INSERT INTO accounts SELECT n, 19999 - n FROM generate_series(1, 20000) n")
        # The call of md5() makes the scan take about a second.
        build = start_statements(builder, "ALTER TABLE accounts ADD CONSTRAINT no_overdraft"
                                          " CHECK (balance + length(md5(repeat(id::text, 5000))) >= 32)", delay_s=0)
        if is_control:
            build.result(60)
        while (sqlstate := try_execute(validator, "ALTER TABLE accounts VALIDATE CONSTRAINT no_overdraft")) and not build.done():
            time.sleep(0.01)
        return [] if sqlstate else [f"VALIDATE CONSTRAINT succeeded, and the build ended with {build.result(60)}"]


support.run_reproduction(reproduce)
