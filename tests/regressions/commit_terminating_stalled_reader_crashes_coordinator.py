"""pg_terminate_backend() of a client that has stopped reading a wide row aborts the coordinator process.

Open: see the known issues in README.md.
Severity: crash
Trigger: operator action
Promise: C8, C10
Expected: only the terminated session ends.
Got: the coordinator aborts, and all its sessions end.
Cause: src/coordinator/session/state/session_state.cc:105 clears the output but not ClientConnection::flushed_size_, so
  Flush() (client_connection.cc:70) calls substr() beyond the end. HandleClientTimeout() takes the same path.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from commit_support import is_connection_alive, run_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        reader, other_session = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        process_id = support.fetch_value(reader, "SELECT pg_backend_pid()")
        row_size, row_count = (1000, 60000) if is_control else (30000000, 2)
        reader.pgconn.send_query(f"SELECT repeat('x', {row_size} + id) FROM generate_series(1, {row_count}) id".encode())
        time.sleep(2)
        run_query_string(support.connect(cluster.urls[1]), f"SELECT pg_terminate_backend({process_id})")
        time.sleep(0.5)
        return [] if is_connection_alive(other_session) else ["an unrelated session lost its coordinator"]


support.run_reproduction(reproduce)
