"""While 512 cancel requests wait for a paused coordinator, cancels of sessions on the healthy coordinators are dropped.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: C8 (cancel and terminate work through any coordinator)
Expected: pg_cancel_backend() cancels a statement on a healthy coordinator. Behind a load balancer, each client of a hung coordinator sends such a request when its
  query timeout expires, and the brief has 2,500 clients on each.
Got: it returns false and the statement runs to its end, for about 3 s after each such burst.
Cause: SessionDirectory::QueryCoordinator() (src/coordinator/session/host/session_directory.cc:177) reports its target as unreachable once the loop has
  kMaxExchangeCount exchanges, which all targets and the incoming links share.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import socket
import struct
import time
import urllib.parse

import support

CANCEL_REQUEST_CODE = 80877102


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=3, event_loop_count=1) as cluster:
        administrator, healthy_session, paused_session = (support.connect(url) for url in cluster.urls)
        healthy_session.pgconn.send_query(b"SELECT pg_sleep(4)")
        cluster.send_signal(cluster.get_nodes(name="coordinator-2")[0], signal.SIGSTOP)
        address = urllib.parse.urlparse(cluster.urls[0])
        cancel_sockets = [socket.create_connection((address.hostname, address.port)) for _ in range(10 if is_control else 600)]
        for cancel_socket in cancel_sockets:
            # The secret is checked only by the paused coordinator.
            cancel_socket.sendall(struct.pack("!IIiI", 16, CANCEL_REQUEST_CODE, paused_session.info.backend_pid, 0))
        time.sleep(0.5)
        is_signaled = support.fetch_value(administrator, f"SELECT pg_cancel_backend({healthy_session.info.backend_pid})")
        if b"canceling statement" in healthy_session.pgconn.get_result().error_message:
            return []
        return [f"pg_cancel_backend() returned {is_signaled}, and the statement on a healthy coordinator ran to its end"]


support.run_reproduction(reproduce)
