"""A switchover of a healthy group moves reads of a replicated table to a group that is down, where they fail after 30 s.

Severity: hang; a regression since 0dd6aaf
Trigger: one group is down, and no link to another one is open for a moment (here: a switchover of the only other group)
Promise: G6, G7, D14
Expected: each cursor continues on the new primary of group 0, as in 0dd6aaf.
Got: half of them wait for group 1, until statement_timeout (5 s here) or 57P03.
Cause: since 50574530, FragmentStream::ResendRequest() calls DistributedTransaction::ChooseReplicaGroup(). Without an open link, that
returns the transaction's default group, however long it has been down, and a queued call is never moved to a link that opens later.
Repeats: 3 of 3 runs; control 0 of 2. The control has the same failed group, and no switchover.
"""

import concurrent.futures
import signal
import threading
import time

import psycopg

import support

CLIENT_COUNT = 8
ROW_COUNT = 50000


def finish_report(connection):
    try:
        row_count = connection.execute("FETCH ALL FROM report").rowcount
    except psycopg.Error as error:
        return f"a cursor failed with {error.sqlstate}, although group 0 serves: {error}"
    return None if row_count == ROW_COUNT - 1 else f"a cursor returned {row_count} further rows"


def run_reports(is_control, is_started):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        connections = [support.connect(cluster.urls[0]) for _ in range(CLIENT_COUNT)]
        connections[0].execute("CREATE TABLE fees (id int PRIMARY KEY, amount int) DISTRIBUTE BY REPLICATION")
        connections[0].execute(f"INSERT INTO fees SELECT g, g FROM generate_series(1, {ROW_COUNT}) g")
        for node in [cluster.get_nodes(group=1, state=state)[0] for state in ("standby", "primary")]:
            cluster.send_signal(node, signal.SIGKILL)
        time.sleep(1)
        for connection in connections:
            connection.execute("SET statement_timeout = '5s'")
            connection.execute("BEGIN; DECLARE report CURSOR FOR SELECT * FROM fees" + ("; FETCH 1 FROM report" if is_started else " OFFSET 1"))
        if is_started and not is_control:
            cluster.run_command("switchover", cluster.get_nodes(group=0, state="standby")[0]["name"])
        elif not is_control:
            primary = cluster.get_nodes(group=0, state="primary")[0]
            for standby in cluster.get_nodes(group=0, state="standby"):
                cluster.send_signal(standby, signal.SIGSTOP)
                threading.Timer(1, cluster.send_signal, [standby, signal.SIGCONT]).start()
            cluster.send_signal(primary, signal.SIGKILL)
            time.sleep(0.3)  # The first request of each cursor finds no open link.
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            return [violation for violation in executor.map(finish_report, connections) if violation]


def reproduce(is_control):
    return run_reports(is_control, is_started=True) + run_reports(is_control, is_started=False)


support.run_reproduction(reproduce)
