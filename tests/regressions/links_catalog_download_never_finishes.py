"""A coordinator that needs over 2 s to download the catalog never serves after its restart, and blocks DDL on the other coordinators. Needs root.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5, O12, G5
Expected: with 20 MB of definitions, 2 event loops and a 100 Mbit/s link, the coordinator serves about 4 s after its restart.
Got: it accepts no login within 45 s, and keeps its link saturated. ALTER TABLE on the healthy coordinator waits meanwhile, because the
sessions of the restarted one stay alive and never acknowledge the table lock. Each loop downloads its own copy.
Cause: the catalog is one message (src/manager/replies.cc:18), and only a complete message stops the reply timer, whose maximum is 2 s
(src/rpc/primary_link.cc:55-64). Each timeout discards the partial reply, sends KeepSession and requests the whole catalog again.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import os
import signal
import time

import psycopg

import links_support
import support

TABLE_COUNT = 200
COMMENT_SIZE = 100_000


def can_execute_query(url):
    try:
        with support.connect(url) as connection:
            return support.fetch_value(connection, "SELECT count(*) FROM table_1") == 0
    except psycopg.Error:
        return False


def reproduce(is_control):
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=links_support.HOSTS[3:5]) as cluster:
        connection = support.connect(cluster.urls[0])
        for index in range(TABLE_COUNT // 4 if is_control else TABLE_COUNT):
            connection.execute(f"CREATE TABLE table_{index} (id int); COMMENT ON TABLE table_{index} IS '{'x' * COMMENT_SIZE}'")
        links_support.limit_bandwidth(cluster.get_host("coordinator-1"), "100mbit")
        os.kill(cluster.get_process_id("coordinator-1"), signal.SIGKILL)
        time.sleep(1)
        cluster.start_node("coordinator-1")
        violations = []
        if not support.wait_until(lambda: can_execute_query(cluster.urls[1]), timeout_s=45):
            violations.append("coordinator-1 executed no query within 45 s of its restart")
        if failure := links_support.execute_with_timeout(connection, "ALTER TABLE table_0 ADD COLUMN note text", timeout_s=15):
            violations.append(f"ALTER TABLE through coordinator-0: {failure}")
        return violations


support.run_reproduction(reproduce)
