"""A local cluster, driven through the snapshard command."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import psycopg

from support.ports import reserve_ports

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = REPOSITORY / os.environ.get("SNAPSHARD_BINARY", "build/release/snapshard")
SPARE_PORT_COUNT = 10  # For nodes that a test adds.


def run_snapshard(*arguments, check=True, timeout=300, binary=None):
    result = subprocess.run(
        [binary or BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
    )
    assert result.returncode == 0 or not check, f"{arguments}:\n{result.stdout}{result.stderr}"
    return result


def wait_until(condition, timeout=60):
    """Returns the first true result of condition()."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout} s"
        time.sleep(0.02)
    return result


def kill_processes(pids):
    """Sends SIGKILL to all the processes, and then waits until they have exited."""
    handles = [os.pidfd_open(pid) for pid in pids]
    for handle in handles:
        signal.pidfd_send_signal(handle, signal.SIGKILL)
    for handle in handles:
        poller = select.poll()
        poller.register(handle, select.POLLIN)
        poller.poll()
        os.close(handle)


def pause_processes(pids):
    """Sends SIGSTOP, and waits for its effect: on a loaded machine, threads run on for a while."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(has_stopped(pid) for pid in pids))


def has_stopped(pid):
    try:
        return all("\nState:\tT" in status_file.read_text()
                   for status_file in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):  # A thread has exited meanwhile.
        return False


class Cluster:
    def __init__(self, directory, first_port):
        self.directory = directory
        self.first_port = first_port
        self.config_file = directory / "cluster.toml"
        self.connections = []

    def run(self, command, *arguments, **options):
        """Runs `snapshard cluster COMMAND --dir DIRECTORY ARGUMENTS`."""
        return run_snapshard("cluster", command, "--dir", self.directory, *arguments, **options)

    def get_urls(self):
        return self.run("url").stdout.split()

    def connect(self, coordinator_index=0, autocommit=True, **parameters):
        """Returns a psycopg connection, which is closed with the cluster at the latest."""
        url = self.get_urls()[coordinator_index]
        self.connections.append(psycopg.connect(url, autocommit=autocommit, **parameters))
        return self.connections[-1]

    def get_nodes(self, **fields):
        """Returns the entries of `status --json` that have the given values."""
        nodes = json.loads(self.run("status", "--json").stdout)["nodes"]
        return [node for node in nodes if fields.items() <= node.items()]

    def get_node(self, name):
        return self.get_nodes(name=name)[0]

    def wait_for_primary(self, group=None):
        """Returns the primary of a data group, or by default of the manager group."""
        return wait_until(lambda: self.get_nodes(group=group, state="primary"))[0]

    def wait_until_recovered(self):
        """Waits until every node runs and has caught up."""
        self.run("wait", "--all")

    def kill(self, *names):
        """Sends SIGKILL to the nodes, and waits until they have exited."""
        kill_processes([node["pid"] for node in self.get_nodes() if node["name"] in names])

    def fetch(self, name, path):
        """Returns the body of a node's HTTP endpoint."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://{self.get_node(name)['metrics_address']}{path}"
        with opener.open(url, timeout=30) as response:
            return response.read().decode()

    def get_metrics(self, name):
        lines = self.fetch(name, "/metrics").splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {key: float(value) for key, value in samples}

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text()

    def destroy(self):
        """Kills the nodes and deletes their data. Fails if one of them has crashed."""
        for connection in self.connections:
            connection.close()
        if self.config_file.exists():
            kill_processes([node["pid"] for node in self.get_nodes() if node["pid"]])
        shutil.rmtree(self.directory / "data", ignore_errors=True)
        for log_file in self.directory.glob("logs/*.log"):
            text = log_file.read_text(errors="replace")
            index = text.find("received at time=")
            assert index < 0, f"{log_file}:\n{text[max(index - 500, 0):index + 5000]}"


@contextlib.contextmanager
def reserve_cluster(directory, groups=2, coordinators=2):
    """Yields a Cluster that has free ports but has not been created, and then destroys it."""
    port_count = 6 * (groups + 1) + 3 * coordinators + SPARE_PORT_COUNT
    with reserve_ports(port_count) as first_port:
        cluster = Cluster(directory, first_port)
        try:
            yield cluster
        finally:
            cluster.destroy()


@contextlib.contextmanager
def run_cluster(directory, groups=2, coordinators=2, event_loops=2):
    """Yields a Cluster that serves SQL, and then destroys it."""
    with reserve_cluster(directory, groups, coordinators) as cluster:
        cluster.run("up", "--groups", groups, "--coordinators", coordinators,
                    "--event-loops", event_loops, "--port", cluster.first_port)
        yield cluster
