"""If a leaving group loses its majority during the drain before the switch, all statements on the healthy group fail after 30 s.

Severity: hang
Trigger: rare fault
Promise: G6, O16; docs/guarantees.md: "A transaction that needs only healthy groups is not delayed by another group's failure",
"a statement that needs it fails with 57P03 after 30 s"
Expected: a row that never moves stays available, and a statement on a row of the leaving group gets 57P03 after 30 s.
Got: both statements get 57P03 after 30 s. cancel-resize is refused, because the buckets have switched.
Cause: a primary reports that it is ready until it steps down, although it can no longer commit its seal, so the manager switches
(ResizeDriver::AdvanceDrain()). The target then delays every request of the new map, also for its own buckets (GroupState::CanServeMap()).
Repeats: 2 of 2 runs; control 0 of 2.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import resize_support
import storage_support
import support

OBSERVATION_S = 40


def wait_for_drain(connection, executor):
    """Returns once a query waits because no transaction begins."""
    while True:
        try:
            executor.submit(connection.execute, "SELECT count(*) FROM accounts").result(timeout=0.5)
        except TimeoutError:
            return
        time.sleep(0.01)


def update_account(url, account_id):
    """Returns the SQLSTATE, which is 57014 after OBSERVATION_S."""
    try:
        with support.connect(url, options=f"-c statement_timeout={OBSERVATION_S}s") as connection:
            connection.execute(f"UPDATE accounts SET balance = 1 WHERE id = {account_id}")
        return "00000"
    except psycopg.Error as error:
        return error.sqlstate


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster, ThreadPoolExecutor() as executor:
        connection, loader = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT generate_series(1, 100)")
        connection.execute("CREATE TABLE filler (id int)")
        staying_id, moving_id = (storage_support.list_shard_ids(connection, "accounts", group)[0] for group in (0, 1))
        cluster.run_command("wait", "--all")
        loader.execute("BEGIN; INSERT INTO filler SELECT generate_series(1, 100000)")  # Delays the switch.
        with resize_support.run_in_background(cluster, "remove-group", "--drain-ms", 1000):
            resize_support.wait_for_progress(cluster, "group 1 waits for the end of a large transaction")
            standbys = cluster.get_nodes(group=1, state="standby")
            if not is_control:
                loader.execute("ROLLBACK")
                wait_for_drain(connection, executor)
            for node in standbys:  # The control's fault precedes the drain.
                cluster.send_signal(node, signal.SIGSTOP)
            time.sleep(3)
            staying_state, moving_state = executor.map(update_account, [cluster.urls[0]] * 2, (staying_id, moving_id))
            print(resize_support.get_progress(cluster))
            for node in standbys:
                cluster.send_signal(node, signal.SIGCONT)
        violations = []
        if staying_state != "00000":
            violations.append(f"an update of a row that never moves gave {staying_state} with a timeout of {OBSERVATION_S} s; expected success")
        if moving_state == "57014":
            violations.append(f"an update of a row of the unavailable group still waited after {OBSERVATION_S} s; expected 57P03 after 30 s")
        return violations


support.run_reproduction(reproduce)
