"""Hosts in network namespaces (these need root, ip, tc and nft), and client probes."""

import collections
import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

import psycopg

import support

CLIENT_HOST = "10.96.0.1"
HOSTS = [f"10.96.0.{number}" for number in range(2, 20)]
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TAP = 0x0002
IFF_NO_PI = 0x1000


def run_program(*command, input_text=None):
    result = subprocess.run([str(part) for part in command], input=input_text, text=True, capture_output=True, timeout=120)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def get_namespace_name(host):
    return f"links-{support.SCRIPT_PID}-{host}"


def get_bridge_port_name(host):
    return f"veth{HOSTS.index(host)}"


def run_on_host(host, *command, input_text=None):
    return run_program("ip", "netns", "exec", get_namespace_name(host), *command, input_text=input_text)


def limit_bandwidth(host, rate):
    """Limits each direction of the interface of `host` to `rate`, in the syntax of tc."""
    parameters = ["root", "tbf", "rate", rate, "burst", "128k", "latency", "20ms"]
    run_on_host(host, "tc", "qdisc", "replace", "dev", "eth0", *parameters)
    run_on_host(CLIENT_HOST, "tc", "qdisc", "replace", "dev", get_bridge_port_name(host), *parameters)


def add_filter_rule(host, rule):
    """Appends the nftables `rule` to the input chain of `host`."""
    run_on_host(host, "nft", "-f", "-", input_text=(
        f"add table ip faults\nadd chain ip faults input {{ type filter hook input priority 0; }}\nadd rule ip faults input {rule}\n"))


def drop_node_packets(host, duration_s):
    """Drops the packets from all other nodes' hosts to `host` for duration_s. Clients still reach it."""
    rules = ("add table ip outage; add chain ip outage input { type filter hook input priority -1; }; "
             f"add rule ip outage input ip saddr != {CLIENT_HOST} drop")
    run_on_host(host, "sh", "-ec", f"nft '{rules}'; sleep {duration_s}; nft delete table ip outage")


def forward_frames(first_descriptor, second_descriptor, delay_s):
    peers = {first_descriptor: second_descriptor, second_descriptor: first_descriptor}
    queue = collections.deque()
    while True:
        timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else None
        for descriptor in select.select(list(peers), [], [], timeout_s)[0]:
            queue.append((time.monotonic() + delay_s, peers[descriptor], os.read(descriptor, 65536)))
        while queue and queue[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                os.write(*queue.popleft()[1:])


def add_network_delay(host, delay_s):
    """Delays each direction of the interface of `host` by delay_s, with two TAP devices and a process that ends with the namespace."""
    port_name = get_bridge_port_name(host)
    descriptors = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
    for descriptor, suffix in zip(descriptors, ("inner", "outer")):
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", f"{port_name}{suffix}".encode(), IFF_TAP | IFF_NO_PI))
    multiprocessing.Process(target=forward_frames, args=(*descriptors, delay_s), daemon=True).start()
    run_program("ip", "-batch", "-", input_text=(
        f"link add {port_name}bridge up type bridge\nlink set {port_name}inner master {port_name}bridge up\n"
        f"link set {port_name}outer master bridge0 up\nlink set {port_name} master {port_name}bridge\n"))


def find_log_lines(cluster, text):
    return sorted(f"{line} file={path.name}" for path in (cluster.directory / "logs").glob("*.log")
                  for line in path.read_text(errors="replace").splitlines() if text in line)


def get_metric(node, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['metrics_address']}/metrics", timeout=10) as response:
        return sum(float(line.split()[-1]) for line in response.read().decode().splitlines() if line.startswith(f"snapshard_{name} "))


def execute_with_timeout(connection, query, timeout_s):
    """Returns None if `query` succeeds within timeout_s, and otherwise a description of the failure."""
    failures = [f"no response within {timeout_s} s"]

    def execute_query():
        try:
            connection.execute(query)
            failures[0] = None
        except psycopg.Error as error:
            failures[0] = f"{error.sqlstate}: {str(error).splitlines()[0]}"

    thread = threading.Thread(target=execute_query, daemon=True)
    thread.start()
    thread.join(timeout_s)
    return failures[0]


def pause_node(cluster, node_name, duration_s):
    node = cluster.get_nodes(name=node_name)[0]
    cluster.send_signal(node, signal.SIGSTOP)
    time.sleep(duration_s)
    cluster.send_signal(node, signal.SIGCONT)


class MultiHostCluster(support.Cluster):
    def get_host(self, node_name):
        return tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"][node_name]["host"]

    def get_process_id(self, node_name):
        process_ids = run_program("ip", "netns", "pids", get_namespace_name(self.get_host(node_name))).split()
        for process_id in process_ids:
            with contextlib.suppress(OSError):
                if f"\0--name\0{node_name}\0" in Path(f"/proc/{process_id}/cmdline").read_text():
                    return int(process_id)
        raise RuntimeError(f"{node_name} has no process")

    def start_node(self, node_name):
        run_on_host(self.get_host(node_name), self.binary, "cluster", "start", node_name, "--dir", self.directory)


def delete_namespace(namespace_name):
    for process_id in map(int, run_program("ip", "netns", "pids", namespace_name).split()):
        if process_id != os.getpid():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
    time.sleep(0.1)
    run_program("ip", "netns", "delete", namespace_name)


@contextlib.contextmanager
def start_multi_host_cluster(group_count, coordinator_hosts, data_hosts=HOSTS[:3], manager_hosts=HOSTS[:3], event_loop_count=2, mtu=1500):
    """Joins the hosts with a bridge in the clients' namespace, and moves the calling thread to that namespace."""
    support.require_root()
    all_hosts = sorted({*data_hosts, *manager_hosts, *coordinator_hosts})
    with contextlib.ExitStack() as stack:
        parent_directory = stack.enter_context(tempfile.TemporaryDirectory(
            prefix="snapshard-", dir=support.arguments.parent_directory, ignore_cleanup_errors=True))
        for host in [CLIENT_HOST, *all_hosts]:
            run_program("ip", "netns", "add", get_namespace_name(host))
            stack.callback(delete_namespace, get_namespace_name(host))
        with open(f"/run/netns/{get_namespace_name(CLIENT_HOST)}") as namespace_file:
            if ctypes.CDLL(None, use_errno=True).setns(namespace_file.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), f"setns failed for {namespace_file.name}")
        run_program("ip", "-batch", "-", input_text="link set lo up\nlink add bridge0 address 02:00:00:00:00:01 type bridge\n"
                                                    f"address add {CLIENT_HOST}/24 dev bridge0\nlink set bridge0 up\n")
        for host in all_hosts:
            port_name = get_bridge_port_name(host)
            run_program("ip", "-batch", "-", input_text=f"link add {port_name} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {get_namespace_name(host)}\n"
                                                        f"link set {port_name} master bridge0 up\n")
            run_on_host(host, "ip", "-batch", "-", input_text=f"link set lo up\naddress add {host}/24 dev eth0\nlink set eth0 up\n")
        cluster = MultiHostCluster(Path(parent_directory) / "cluster", support.arguments.binary)
        cluster.run_command("init", "--hosts", ",".join(data_hosts), "--manager-hosts", ",".join(manager_hosts), "--groups", group_count,
                            "--coordinators", len(coordinator_hosts), "--coordinator-hosts", ",".join(dict.fromkeys(coordinator_hosts)),
                            "--event-loops", event_loop_count, "--port", support.arguments.port)
        for host in all_hosts:
            run_on_host(host, cluster.binary, "cluster", "up", "--dir", cluster.directory, "--host", host, "--create")
        cluster.run_command("wait", "--all")
        cluster.urls = cluster.run_command("url").stdout.split()
        yield cluster
