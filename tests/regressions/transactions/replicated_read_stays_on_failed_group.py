"""A read of a replicated table that is in flight when a group fails waits 30 s for that group, and then gets 57P03.

Severity: hang
Trigger: two failed members of one group, of which the primary fails silently
Promise: G6, D14
Expected: group 0 is healthy and has the whole table, so the read continues there once the link to group 1 has closed (2 s).
Got: each client that repeats the read sends one to group 1 within those 2 s, so all of them hang, until statement_timeout (8 s here).
Cause: DistributedTransaction::ChooseReplicaGroup() avoids only a link that is closed already. FragmentStream::HandleFailure()
(src/coordinator/transaction/fragment_stream.cc) queues the lost request on the same GroupClient, for up to GroupClient::kTimeout.
This is the part of transactions/replicated_read_waits_for_failed_group.py that d6b57d8 did not fix.
Repeats: 3 of 3 runs; control 0 of 2. The control has the same fault, and starts its reads after the link has closed.
"""

import concurrent.futures
import signal
import time

import psycopg

import support

CLIENT_COUNT = 8
READ_COUNT = 100


def read_fees(connection):
    connection.execute("SET statement_timeout = '8s'")
    start_time = time.monotonic()
    try:
        for _ in range(READ_COUNT):
            connection.execute("SELECT amount FROM fees WHERE id = 1")
    except psycopg.Error as error:
        return f"a read of fees failed after {time.monotonic() - start_time:.1f} s with {error.sqlstate}: {error}"
    return None


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        connections = [support.connect(cluster.urls[0]) for _ in range(CLIENT_COUNT)]
        connections[0].execute("CREATE TABLE fees (id int PRIMARY KEY, amount int) DISTRIBUTE BY REPLICATION")
        connections[0].execute("INSERT INTO fees VALUES (1, 2)")
        for node in [cluster.get_nodes(group=1, state=state)[0] for state in ("standby", "primary")]:
            cluster.send_signal(node, signal.SIGSTOP)
        if is_control:
            time.sleep(5)
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            return [violation for violation in executor.map(read_fees, connections) if violation]


support.run_reproduction(reproduce)
