"""Shared code of the reproductions in this directory. Run them with Debian's /usr/bin/python3.

Usage of each: SCRIPT --binary PATH --port FIRST_PORT [--control] [--parent-directory DIRECTORY]
Exit status: 1 if the bug shows, 0 if it does not, 2 if the script itself fails, 77 if it is skipped. With --control the trigger is left out.
"""

import argparse
import contextlib
import json
import os
import select
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import psycopg

SCRIPT_PID = os.getpid()
arguments = argparse.Namespace()


def connect(url, **options):
    return psycopg.connect(url, **{"autocommit": True, "connect_timeout": 5, **options})


def fetch_value(connection, query, parameters=None):
    return connection.execute(query, parameters).fetchone()[0]


def require_root():
    """Skips the script unless it can create namespaces. Call it before any node starts."""
    if subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode != 0:
        print("the script needs root, for network namespaces", flush=True)
        os._exit(77)


def wait_until(predicate, timeout_s=30):
    """Returns whether the predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Cluster:
    """A cluster on loopback, driven through the documented commands and signals."""

    def __init__(self, directory, binary):
        self.directory = Path(directory)
        self.binary = binary
        self.urls = []

    def run_command(self, subcommand, *options, check=True):
        command = [str(part) for part in (self.binary, "cluster", subcommand, "--dir", self.directory, *options)]
        result = subprocess.run(command, text=True, capture_output=True, timeout=300)
        if check and result.returncode != 0:
            raise RuntimeError(f"cluster {subcommand} exited with {result.returncode}: {result.stderr.strip()}")
        return result

    def get_nodes(self, **expected):
        nodes = json.loads(self.run_command("status", "--json", check=False).stdout)["nodes"]
        return [node for node in nodes if all(node.get(key) == value for key, value in expected.items())]

    def send_signal(self, node, signal_number):
        os.kill(node["pid"], signal_number)

    def kill_all_nodes(self):
        """Waits for their exit, after which their ports are free."""
        handles = []
        for node in self.get_nodes():
            if node["pid"]:
                with contextlib.suppress(ProcessLookupError):
                    handles.append(os.pidfd_open(node["pid"]))
                    self.send_signal(node, signal.SIGKILL)
        for handle in handles:
            poller = select.poll()
            poller.register(handle, select.POLLIN)
            poller.poll(5000)
            os.close(handle)

    def apply_settings(self, **settings):
        """Restarts the cluster with top-level keys of cluster.toml."""
        self.run_command("down")
        path = self.directory / "cluster.toml"
        lines = [line for line in path.read_text().splitlines() if line.split("=")[0].strip() not in settings]
        path.write_text("\n".join([f"{key} = {json.dumps(value)}" for key, value in settings.items()] + lines) + "\n")
        self.run_command("up")


@contextlib.contextmanager
def start_cluster(group_count=2, coordinator_count=2, event_loop_count=2, port_offset=0, binary=None, **settings):
    """Uses 6 + 6 * group_count + 3 * coordinator_count ports, from --port plus port_offset."""
    with tempfile.TemporaryDirectory(prefix="snapshard-", dir=arguments.parent_directory, ignore_cleanup_errors=True) as parent:
        cluster = Cluster(Path(parent) / "cluster", binary or arguments.binary)
        try:
            cluster.run_command("up", "--groups", group_count, "--coordinators", coordinator_count,
                                "--event-loops", event_loop_count, "--port", arguments.port + port_offset)
            if settings:
                cluster.apply_settings(**settings)
            cluster.urls = cluster.run_command("url").stdout.split()
            yield cluster
        finally:
            if (cluster.directory / "cluster.toml").exists():
                cluster.kill_all_nodes()
                time.sleep(0.3)


def run_reproduction(reproduce):
    """Calls reproduce(is_control), which returns a list of violations as text, and exits."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--binary", type=lambda path: Path(path).resolve(), required=True)
    parser.add_argument("--port", type=int, required=True, help="the first of 200 free ports")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--parent-directory", default="/dev/shm")
    parser.add_argument("--released-binary", type=lambda path: Path(path).resolve(), help="a build of f82de28, for upgrades")
    parser.parse_args(namespace=arguments)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = reproduce(arguments.control)
    except Exception:
        traceback.print_exc()
        sys.stdout.flush()
        os._exit(2)
    for violation in violations[:20]:
        print("VIOLATION:", violation)
    print(f"{len(violations)} violations", flush=True)
    os._exit(1 if violations else 0)
