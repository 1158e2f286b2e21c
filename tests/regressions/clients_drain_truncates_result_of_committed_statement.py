"""A coordinator that drains after SIGTERM drops the end of a large result: the statement commits, but a slow client gets neither its last rows nor its completion.

Open: see the known issues in README.md.
Severity: promise
Trigger: operator action
Promise: C5, O11
Expected: A client that reads its whole result within drain_timeout_ms gets all rows and the completion, and then 57P01.
Got: For a few of 48 clients, the connection closes some rows before the end of a statement that has committed.
Cause: src/coordinator/session/protocol/session.cc:46-50 and 70-72 end the session although its stream still queues output.
    src/net/tcp_stream.cc:60-67 then sends what the socket accepts at once, and discards the rest.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import signal
import socket
import time

import clients_support
import support


def read_results_during_drain(is_control):
    with support.start_cluster(drain_timeout_ms=60000) as cluster:
        observer = support.connect(cluster.urls[1])
        observer.execute("CREATE TABLE exports (id int PRIMARY KEY)")
        clients = {index: clients_support.WireConnection(cluster.urls[0]) for index in range(48)}
        for index, client in clients.items():  # The sizes differ, so that some results end while the socket buffer is full.
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
            client.send_bytes(clients_support.encode_query(
                f"WITH export AS (INSERT INTO exports VALUES ({index})) SELECT repeat('x', 10000) FROM generate_series(1, {600 + 3 * index})"))
            client.read_until(b"T")
        if not is_control:
            cluster.send_signal(cluster.get_nodes(name="coordinator-0")[0], signal.SIGTERM)
        violations = []
        row_count = 0
        while clients:
            for index, client in list(clients.items()):
                try:
                    if client.read_message()[0] == b"D":
                        continue
                except ConnectionError:
                    commit_count = support.fetch_value(observer, "SELECT count(*) FROM exports WHERE id = %s", [index])
                    violations.append(f"client {index} got {row_count} of {600 + 3 * index} rows; committed inserts: {commit_count}")
                del clients[index]
            row_count += 1
            time.sleep(0.008)
        return violations


def reproduce(is_control):
    for _ in range(2 if is_control else 5):
        if violations := read_results_during_drain(is_control):
            return violations
    return []


support.run_reproduction(reproduce)
