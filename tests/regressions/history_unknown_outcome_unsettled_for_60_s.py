"""If the network between a client and its coordinator fails at COMMIT, the outcome stays unknown, and the rows locked, for about 60 s.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5, G14
Expected: the client follows docs/guarantees.md (it fetches the ID, sets tcp_user_timeout, and asks another coordinator), so
pg_xact_status gives 'committed' or 'aborted' within 30 s of the lost connection.
Got: 'in progress' for about 55 s after the client's error. A write to the same row through another coordinator waits meanwhile.
Cause: the coordinator still reaches the manager, so only TCP keepalive ends the session, after 60 s (src/net/tcp_stream.cc:36).
docs/guarantees.md mentions those 60 s for idle lock holders, but says that the 30 s apply whenever the client knows the ID.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import psycopg

import history_support
import support

CLIENT_OPTIONS = {"keepalives_idle": 1, "keepalives_interval": 1, "tcp_user_timeout": 5000}


def reproduce(is_control):
    with history_support.start_multi_host_cluster(group_count=1) as cluster:
        *other_hosts, coordinator_host = history_support.HOSTS
        observer = support.connect(cluster.get_url(other_hosts[0]))
        observer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        connection = support.connect(cluster.get_url(coordinator_host), **CLIENT_OPTIONS)
        connection.execute("BEGIN")
        connection.execute("UPDATE accounts SET balance = balance - 5 WHERE id = 1")
        transaction_id = support.fetch_value(connection, "SELECT pg_current_xact_id()::text")
        # In the control the coordinator loses its links to the other hosts too.
        for peer in [history_support.CLIENT_HOST, *(other_hosts if is_control else [])]:
            cluster.filter_link(coordinator_host, peer, "drop")
        try:
            connection.execute("COMMIT")
            raise RuntimeError("COMMIT passed the packet filter")
        except psycopg.OperationalError:
            connection.close()
        error_time = time.monotonic()

        def get_status():
            return support.fetch_value(observer, f"SELECT pg_xact_status('{transaction_id}')")

        if support.wait_until(lambda: get_status() != "in progress", timeout_s=30):
            return []
        observer.execute("SET statement_timeout = '60s'")
        observer.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        return [f"transaction {transaction_id} was 'in progress' 30 s after the client's error; "
                f"its row was writable after {time.monotonic() - error_time:.0f} s, and its status is then '{get_status()}'"]


support.run_reproduction(reproduce)
