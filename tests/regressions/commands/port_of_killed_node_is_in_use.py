"""A node that is started right after SIGKILL can exit with "Address already in use".

Severity: minor
Trigger: ordinary fault, on a loaded machine
Promise: O8
Expected: the node starts.
Got: `cluster start` exits with 1. This failed replication/reseeded_member_reports_false_data_loss once.
Cause: inferred. An exiting process releases its POSIX locks when it closes its descriptors, and its sockets in a later step.
    The node counts as stopped in between. The script forces that state by holding the port itself.
Repeats: every run.
"""

import socket
import threading
import urllib.parse

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        cluster.run_command("stop", "coordinator-0")
        if not is_control:
            listener = socket.create_server(("127.0.0.1", urllib.parse.urlsplit(cluster.urls[0]).port))
            threading.Timer(0.4, listener.close).start()
        result = cluster.run_command("start", "coordinator-0", check=False)
        return [result.stderr] if result.returncode != 0 else []


support.run_reproduction(reproduce)
