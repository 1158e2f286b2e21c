"""If a source loses its majority during the switch, statements on its targets wait without any timeout.

Severity: hang
Trigger: rare fault
Promise: docs/guarantees.md: if two members of a group are down, "a statement that needs it fails with 57P03 after 30 s"
Expected: a read and a write fail with 57P03 after 30 s, the write has no effect, and the resize ends once the source is back.
Got: both wait for as long as the source is down.
Cause: the target's link is open, so the coordinator's timeout does not apply, and GroupResizer::WaitForMap() (datanode/group_resizer.cc) had none.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import resize_support
import support

TIMEOUT_S = 40
MAX_ATTEMPT_COUNT = 5
STATEMENTS = ["SELECT sum(balance) FROM accounts", "UPDATE accounts SET balance = 1",
              "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE accounts SET balance = 1 WHERE id = 1; UPDATE accounts SET balance = 1 WHERE id = 2; COMMIT"]


def run_statement(connection, statement):
    """Returns the SQLSTATE, or None after a success."""
    connection.execute(f"SET statement_timeout = '{TIMEOUT_S}s'")
    try:
        connection.execute(statement)
    except support.psycopg.Error as error:
        return error.sqlstate
    return None


def run_attempt(is_control):
    """Returns the violations, or None if the source was not paused within the drain."""
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster, ThreadPoolExecutor() as executor:
        connections = [support.connect(cluster.urls[0]) for _ in STATEMENTS]
        connections[0].execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT generate_series(1, 100), 0")
        source_members = cluster.get_nodes(role="data", group=1)
        with resize_support.run_in_background(cluster, "remove-group", "--drain-ms", 1000):
            while not re.search(r"about \d+ rows$|switched|on 1 groups", resize_support.get_progress(cluster)):
                time.sleep(0.01)
        time.sleep(0.5)  # The source reports during the drain, so the switch takes place without it.
        for node in [] if is_control else source_members:
            cluster.send_signal(node, signal.SIGSTOP)
        support.wait_until(lambda: "copied" not in resize_support.get_progress(cluster), 10)
        time.sleep(2)
        if not is_control and "waits for the last commits" not in resize_support.get_progress(cluster):
            return None
        sqlstates = list(executor.map(run_statement, connections, STATEMENTS))
        for node in source_members:
            cluster.send_signal(node, signal.SIGCONT)
        if is_control:
            return [f"{statement} gave {sqlstate}" for statement, sqlstate in zip(STATEMENTS, sqlstates) if sqlstate]
        violations = [f"{statement} gave {sqlstate}; expected 57P03" for statement, sqlstate in zip(STATEMENTS, sqlstates) if sqlstate != "57P03"]
        connections[-1].execute("ROLLBACK")
        cluster.run_command("resize", "--groups", 1)
        totals = connections[0].execute("SELECT count(*), sum(balance) FROM accounts").fetchone()
        return violations + ([] if totals == (100, 0) else [f"the accounts have the totals {totals}; expected (100, 0)"])


def reproduce(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if (violations := run_attempt(is_control)) is not None:
            return violations
    raise RuntimeError(f"{MAX_ATTEMPT_COUNT} attempts have missed the drain")


support.run_reproduction(reproduce)
