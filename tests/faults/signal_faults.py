"""Kills and pauses of the nodes of the `start_cluster` fixture."""

import contextlib
import os
import signal

FAULTS = [
    ("kill", "coordinator"), ("kill", 0), ("kill", "manager"),
    ("pause", "coordinator"), ("pause", 1), ("pause", "manager"),
]


@contextlib.contextmanager
def inject_fault(cluster, action, target):
    """`target` is "coordinator", "manager" or the number of a data group."""
    if target == "coordinator":
        node = cluster.get_node("coordinator-0")
    else:
        node = cluster.wait_for_primary(None if target == "manager" else target)
    if action == "kill":
        cluster.kill(node["name"])
        yield node
        cluster.run("start", node["name"])
    else:
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            yield node
        finally:
            os.kill(node["pid"], signal.SIGCONT)
