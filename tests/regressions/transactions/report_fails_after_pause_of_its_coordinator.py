"""A read-only report fails after a 30 s pause of its own coordinator.

Severity: needless failure
Trigger: rare fault
Promise: none; G7 covers only manager and data failovers
Expected: the report's next statement returns the total of its snapshot.
Got: "terminating connection because the coordinator was paused for over 25 s".
Cause: EndSessionsAfterPauses() (src/coordinator/session/session_server.cc) also ends read-only transactions.
  The control pauses the other coordinator.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal
import time

import psycopg

import support

PAUSE_DURATION_S = 30
REPORT_QUERY = "SELECT sum(balance) FROM accounts"


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        reader = support.connect(cluster.urls[0])
        reader.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        reader.execute("INSERT INTO accounts SELECT generate_series(1, 100), 10")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        expected_total = support.fetch_value(reader, REPORT_QUERY)
        paused_index = 1 if is_control else 0
        coordinator, = cluster.get_nodes(name=f"coordinator-{paused_index}")
        cluster.send_signal(coordinator, signal.SIGSTOP)
        support.connect(cluster.urls[1 - paused_index]).execute("UPDATE accounts SET balance = balance + 1")
        time.sleep(PAUSE_DURATION_S)
        cluster.send_signal(coordinator, signal.SIGCONT)
        try:
            total = support.fetch_value(reader, REPORT_QUERY)
        except psycopg.OperationalError as error:
            return [f"the report failed with {error.sqlstate}: {error}"]
        assert total == expected_total, f"the report returned the total {total}, expected {expected_total}"
        return []


support.run_reproduction(reproduce)
