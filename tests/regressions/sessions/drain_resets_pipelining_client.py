"""A client that sends its next query during a drain loses the result of a committed statement.

Severity: minor (also in 45c4b11)
Trigger: SIGTERM to a coordinator, and a pipelining client that has not read a large result yet
Promise: docs/operations.md: a draining coordinator ends each session with 57P01.
Expected: The complete result, its command tag and 57P01.
Got: A connection reset within the result, although the statement has committed.
Cause: Session::EndAfterOutput() waits only for the stream's queue. The kernel answers input on the
    closed socket with a reset, and discards its send buffer.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import contextlib
import os
import signal
import socket
import struct
import time

import support

STATEMENT = b"""WITH added AS (INSERT INTO payments VALUES (1))
    SELECT repeat('x', 1000) FROM generate_series(1, 500)"""


def send_query(client_socket, query):
    client_socket.sendall(b"Q" + struct.pack("!i", len(query) + 5) + query + b"\0")


def reproduce(is_control):
    with support.start_cluster() as cluster:
        observer = support.connect(cluster.urls[1])
        observer.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        connection = support.connect(cluster.urls[0], sslmode="disable")
        client_socket = socket.socket(fileno=os.dup(connection.pgconn.socket))
        client_socket.settimeout(30)
        send_query(client_socket, STATEMENT)
        assert support.wait_until(lambda: observer.execute("TABLE payments").fetchall())
        cluster.send_signal(cluster.get_nodes(name="coordinator-0")[0], signal.SIGTERM)
        time.sleep(1)
        if not is_control:
            send_query(client_socket, b"SELECT 1")
        response = b""
        with contextlib.suppress(ConnectionResetError):
            while chunk := client_socket.recv(65536):
                response += chunk
        if b"SELECT 500" in response and b"57P01" in response:
            return []
        return [f"the response ended after {len(response)} bytes, without its tag or 57P01"]


support.run_reproduction(reproduce)
