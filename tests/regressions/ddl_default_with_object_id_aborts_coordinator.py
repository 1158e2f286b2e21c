"""An ALTER TABLE whose default depends on the OID of an object from the same statement aborts the coordinator.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: Q1, L14
Expected: the statement succeeds or fails, and other sessions continue.
Got: the coordinator exits, and all its connections are lost.
Cause: the editor runs with provisional IDs and again with reserved ones. The default is NULL only in the second run, so
src/sql/ddl/table_alteration.cc:173-191 allocates one more ID, and the CHECK at src/sql/ddl/ddl_steps.cc:51 fails.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib

import psycopg

import support
from ddl_support import open_sessions


def reproduce(is_control):
    with open_sessions(3) as (_, migration, _, other):
        migration.execute("CREATE TABLE payments (amount int)")
        relation = "payments" if is_control else "payments_id_seq"
        with contextlib.suppress(psycopg.Error):
            migration.execute("ALTER TABLE payments ADD id serial, ADD flag int NOT NULL"
                              f" DEFAULT CASE WHEN '{relation}'::regclass::oid::bigint > 4000000000 THEN 1 END")
        try:
            other.execute("SELECT 1")
        except psycopg.OperationalError:
            return ["another session of the coordinator lost its connection"]
        return []


support.run_reproduction(reproduce)
