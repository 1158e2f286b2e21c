"""A whole-table UPDATE never commits beside traffic, if a function that reads a table runs before it has locked its rows.

Severity: promise (starvation)
Trigger: plain use
Promise: G21; docs/architecture.md: "An UPDATE of a whole table therefore finishes beside traffic, in two passes"
Expected: four attempts, or two with a subquery in place of the function (the control).
Got: one attempt for each row that another client changes meanwhile. Beside steady traffic, the client gets 40001 after 20 s.
The function can be in SET, WHERE or a row policy, in a BEFORE statement trigger, or in an earlier INSERT. An EXCEPTION block counts as a read.
Cause: RoutineFrame::SuspendEnclosingStatements() (src/coordinator/session/routine/routine_frame.cc) calls MakeInteractive(). The attempt then fails at its
first changed row instead of locking all rows, so each retry reserves only one more row.
"""

import commit_support
import support

ROW_COUNT = 12
MAX_ATTEMPT_COUNT = 5
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
INSERT INTO accounts SELECT generate_series(1, {ROW_COUNT}), 100;
CREATE TABLE fees (amount bigint);
INSERT INTO fees VALUES (1);
CREATE FUNCTION get_fee() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT amount FROM fees';
CREATE SEQUENCE attempts;
"""


def commit_awaited_holder(observer, holders, response):
    """Commits and removes the connection of holders, by process ID, for which a transaction waits. Returns whether the Future response is done."""
    for (process_id,) in observer.execute("SELECT holder_pid FROM snapshard_lock_waits").fetchall():
        if process_id in holders:
            holders.pop(process_id).execute("COMMIT")
    return response.done()


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        observer, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        observer.execute(SCHEMA)
        connections = [commit_support.open_transaction(cluster.urls[0], f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}")
                       for account_id in range(1, ROW_COUNT + 1)]
        holders = {connection.info.backend_pid: connection for connection in connections}
        update = f"UPDATE accounts SET balance = balance - {'(SELECT amount FROM fees)' if is_control else 'get_fee()'}"
        response = commit_support.start_query_string(writer, f"SELECT nextval('attempts'); {update}", delay_s=0)
        if not support.wait_until(lambda: commit_awaited_holder(observer, holders, response), timeout_s=50):
            raise RuntimeError(f"{update} has not ended")
        attempt_count = support.fetch_value(observer, "SELECT last_value FROM attempts")
        if response.result().sqlstate is None and attempt_count <= MAX_ATTEMPT_COUNT:
            return []
        return [f"{update} took {attempt_count} attempts beside {ROW_COUNT} commits, with the SQLSTATE {response.result().sqlstate}; expected at most {MAX_ATTEMPT_COUNT}"]


support.run_reproduction(reproduce)
