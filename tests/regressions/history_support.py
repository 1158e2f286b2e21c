"""A cluster on three or four hosts, each a network namespace, with packet filters between them. Needs root, ip and nft."""

import contextlib
import ctypes
import os
import signal
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

import support

CLIENT_HOST = "10.97.0.1"
HOSTS = ["10.97.0.2", "10.97.0.3", "10.97.0.4"]
FOURTH_HOST = "10.97.0.5"
CLONE_NEWNET = 0x40000000


def run_program(*command, input_text=None):
    result = subprocess.run([str(part) for part in command], input=input_text, text=True, capture_output=True, timeout=120)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def get_namespace_name(host):
    return f"history-{support.SCRIPT_PID}-{host}"


class MultiHostCluster(support.Cluster):
    def get_host(self, node_name):
        return tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"][node_name]["host"]

    def get_url(self, host):
        return next(url for url in self.urls if f"@{host}:" in url)

    def run_on_host(self, host, subcommand, *options):
        run_program("ip", "netns", "exec", get_namespace_name(host), self.binary, "cluster", subcommand, "--dir", self.directory, *options)

    def filter_link(self, first_host, second_host, action):
        """Applies the nftables statement `action` to all packets between the two hosts."""
        for receiver, sender in ((first_host, second_host), (second_host, first_host)):
            run_program("ip", "netns", "exec", get_namespace_name(receiver), "nft", "-f", "-", input_text=(
                "add table ip faults\nadd chain ip faults input { type filter hook input priority 0; }\n"
                f"add rule ip faults input ip saddr {sender} {action}\n"))


def delete_namespace(namespace_name):
    for process_id in map(int, run_program("ip", "netns", "pids", namespace_name).split()):
        if process_id != os.getpid():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
    time.sleep(0.1)
    run_program("ip", "netns", "delete", namespace_name)


@contextlib.contextmanager
def start_multi_host_cluster(group_count, coordinator_hosts=HOSTS):
    """Starts one member of each group on each of HOSTS. Moves the calling thread to the clients' namespace."""
    support.require_root()
    all_hosts = sorted({*HOSTS, *coordinator_hosts})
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
        for index, host in enumerate(all_hosts):
            run_program("ip", "-batch", "-", input_text=f"link add veth{index} type veth peer name eth0 netns {get_namespace_name(host)}\n"
                                                        f"link set veth{index} master bridge0 up\n")
            run_program("ip", "-netns", get_namespace_name(host), "-batch", "-",
                        input_text=f"link set lo up\naddress add {host}/24 dev eth0\nlink set eth0 up\n")
        cluster = MultiHostCluster(Path(parent_directory) / "cluster", support.arguments.binary)
        cluster.run_command("init", "--hosts", ",".join(HOSTS), "--groups", group_count, "--coordinators", len(coordinator_hosts),
                            "--coordinator-hosts", ",".join(coordinator_hosts), "--event-loops", 2, "--port", support.arguments.port)
        for host in all_hosts:
            cluster.run_on_host(host, "up", "--host", host, "--create")
        cluster.run_command("wait", "--all")
        cluster.urls = cluster.run_command("url").stdout.split()
        yield cluster
