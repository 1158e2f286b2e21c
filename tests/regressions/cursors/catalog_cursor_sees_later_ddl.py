"""A cursor on a system catalog sees the DDL that its transaction has run between DECLARE and the first FETCH.

Severity: wrong
Trigger: plain use
Promise: Q1, C7
Expected: the rows at the time of DECLARE, as in PostgreSQL 15 and as for a user's table.
Got: the cursor lists a table that was created later, and omits one that was dropped later.
Cause: SessionState::ReadVirtualTable() (src/coordinator/session/state/session_state.cc:74) runs at the first read, with the session's
catalog of that time. The execution does not keep the catalog of its start.
Repeats: 3 of 3 runs; control, without the DDL, 0 of 1.
"""

import support


def check_server(url, is_control):
    connection = support.connect(url)
    connection.execute("CREATE SCHEMA ledger; CREATE TABLE ledger.january (id int)")
    query = "SELECT tablename FROM pg_tables WHERE schemaname = 'ledger'"
    connection.execute(f"BEGIN; DECLARE names CURSOR FOR {query}; DECLARE held_names CURSOR WITH HOLD FOR {query}")
    if not is_control:
        connection.execute("DROP TABLE ledger.january; CREATE TABLE ledger.february (id int)")
    rows = connection.execute("FETCH ALL names; COMMIT").fetchall() + connection.execute("FETCH ALL held_names").fetchall()
    return [] if rows == [("january",)] * 2 else [f"expected the table january from each cursor, got {rows}"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
