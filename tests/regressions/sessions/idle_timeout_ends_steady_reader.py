"""idle_in_transaction_session_timeout ends a client that reads a large result without a pause.

Severity: needless failure
Trigger: plain use, with the lower timeout that docs/guarantees.md recommends
Promise: C10
Expected: all rows, as in PostgreSQL 15. docs/clients.md applies the timeout only while a client does not read its results.
Got: the connection ends after the timeout, without an error message, while the client reads 100 KB/s.
Cause: SessionState::WaitForClient() runs the timeout until the stream has drained, and TcpStream writes again only at EPOLLOUT. Linux reports that
only once a third of the send buffer is free, and that buffer grows to 4 MiB. The bytes that the client takes meanwhile do not restart the timeout.
"""

import socket
import time

import clients_support
import support

ROW_COUNT = 200_000
TIMEOUT_S = 5
PACED_DURATION_S = 8


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        client = clients_support.WireConnection(cluster.urls[0])
        # With a small receive buffer, the server's kernel learns of the reader's progress about once a second.
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        if not is_control:
            client.run_query(f"SET idle_in_transaction_session_timeout = '{TIMEOUT_S}s'")
        client.send_bytes(clients_support.encode_query(f"SELECT id, repeat('x', 80) FROM generate_series(1, {ROW_COUNT}) id"))
        client.read_until(b"T")
        start_time = read_time = time.monotonic()
        longest_pause_s = row_count = 0
        try:
            while (message_type := client.read_message()[0]) != b"Z":
                row_count += message_type == b"D"
                longest_pause_s = max(longest_pause_s, time.monotonic() - read_time)
                read_time = time.monotonic()
                if row_count % 100 == 0 and read_time - start_time < PACED_DURATION_S:
                    time.sleep(0.1)
        except ConnectionError:
            if longest_pause_s > TIMEOUT_S / 2:
                print(f"inconclusive: the reader was descheduled for {longest_pause_s:.1f} s")
                return []
        if row_count != ROW_COUNT:
            return [f"the result ended after {row_count} of {ROW_COUNT} rows; the reader's longest pause was {longest_pause_s:.1f} s"]
    return []


support.run_reproduction(reproduce)
