"""Backups, upgrades, and hosts in network namespaces (these need root)."""

import collections
import contextlib
import ctypes
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

import psycopg

import support

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
BRIDGE_ADDRESS = "198.51.100.254"


def run_program(*command, check=True, timeout_s=300):
    result = subprocess.run([str(part) for part in command], text=True, errors="replace", capture_output=True, timeout=timeout_s)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr.strip()}")
    return result


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1][:400]


def run_backup_tool(subcommand, cluster, backup_directory, *options):
    """subcommand is backup or restore."""
    return run_program(cluster.binary, subcommand, "--url", cluster.urls[0], *options, backup_directory, check=False)


def run_statements(url, statements):
    with support.connect(url) as connection:
        for statement in statements:
            connection.execute(statement)


def fetch_outcome(url, query):
    """Returns the rows of query, or the SQLSTATE and the message of its error as text."""
    try:
        with support.connect(url) as connection:
            cursor = connection.execute(query)
            while cursor.nextset():
                pass
            return cursor.fetchall() if cursor.description else []
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0][:200]}"


def count_transaction_outcomes(url, statement):
    """Runs statement in 10 transactions of 0.3 s each. The keys of the result are "committed" and SQLSTATEs."""
    outcome_counts = collections.Counter()
    for _ in range(10):
        try:
            with support.connect(url, options="-c statement_timeout=3000") as connection, connection.transaction():
                connection.execute(statement)
                time.sleep(0.3)
            outcome_counts["committed"] += 1
        except psycopg.Error as error:
            outcome_counts[error.sqlstate] += 1
    return outcome_counts


def start_released_cluster(is_control, **options):
    """Starts a cluster of --released-binary, or of --binary if is_control."""
    if not is_control and support.arguments.released_binary is None:
        print("the script needs --released-binary", flush=True)
        raise SystemExit(77)
    return support.start_cluster(binary=None if is_control else support.arguments.released_binary, **options)


def upgrade_cluster(cluster):
    cluster.run_command("down")
    cluster.binary = support.arguments.binary
    cluster.run_command("up")


class Host:
    """A network namespace with its own copy of the configuration directory."""

    def __init__(self, number, parent_directory):
        self.name = f"host{number}"
        self.address = f"198.51.100.{number}"
        self.namespace = f"operator-{support.arguments.port}-{number}"
        self.directory = parent_directory / self.name

    def run_program(self, *command, **options):
        return run_program("nsenter", f"--net=/run/netns/{self.namespace}", *command, **options)

    def run_command(self, subcommand, *options, check=True):
        return self.run_program(support.arguments.binary, "cluster", subcommand, "--dir", self.directory, *options, check=check)

    def start_node_process(self, name):
        """Starts the node as its systemd unit does, without the checks of `cluster start`."""
        self.run_program("sh", "-c", '"$@" >/dev/null 2>&1 &', "sh", support.arguments.binary, "node", "--config", self.directory / "cluster.toml", "--name", name)

    def read_nodes(self):
        return tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"]

    def get_nodes(self, **expected):
        nodes = json.loads(self.run_command("status", "--json").stdout)["nodes"]
        return [node for node in nodes if all(node.get(key) == value for key, value in expected.items())]

    def list_pids(self):
        return [int(pid) for pid in run_program("ip", "netns", "pids", self.namespace).stdout.split()]

    def send_signal(self, signal_number):
        for pid in self.list_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def set_blocked_hosts(self, hosts):
        """Drops the packets from hosts, and no others."""
        rules = "".join(f"ip saddr {host.address} drop; " for host in hosts)
        self.run_program("nft", f"flush ruleset; table ip faults {{ chain input {{ type filter hook input priority 0; {rules}}}; }}")


def replace_system_file(path, text, parent_directory):
    """Affects only the mount namespace that create_hosts() has entered."""
    replacement = parent_directory / Path(path).name
    is_mounted = replacement.exists()
    replacement.write_text(text)
    if not is_mounted:
        run_program("mount", "--bind", replacement, path)


@contextlib.contextmanager
def create_hosts(host_count):
    """Moves this process into new mount and network namespaces, with a bridge to host1, host2 and so on."""
    support.require_root()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS | CLONE_NEWNET) failed")
    run_program("mount", "--make-rprivate", "/")
    run_program("mount", "--mkdir", "-t", "tmpfs", "tmpfs", "/run/netns")
    for command in ("link set lo up", "link add bridge0 up type bridge", f"address add {BRIDGE_ADDRESS}/24 dev bridge0"):
        run_program("ip", *command.split())
    with tempfile.TemporaryDirectory(prefix="snapshard-", dir=support.arguments.parent_directory, ignore_cleanup_errors=True) as parent:
        hosts = [Host(number, Path(parent)) for number in range(1, host_count + 1)]
        for host in hosts:
            run_program("ip", "netns", "add", host.namespace)
            run_program("ip", *f"link add {host.name} up master bridge0 type veth peer name eth0 netns {host.namespace}".split())
            for command in ("link set lo up", "link set eth0 up", f"address add {host.address}/24 dev eth0"):
                host.run_program("ip", *command.split())
        replace_system_file("/etc/hosts", "127.0.0.1 localhost\n" + "".join(f"{host.address} {host.name}\n" for host in hosts), Path(parent))
        try:
            yield hosts
        finally:
            for host in hosts:
                host.send_signal(signal.SIGKILL)
            time.sleep(0.3)


def copy_configuration(source_host, hosts):
    for host in hosts:
        host.directory.mkdir(mode=0o700, exist_ok=True)
        for name in ("cluster.toml", "cluster.key", "password", "server.crt", "server.key"):
            if host is not source_host:
                shutil.copy(source_host.directory / name, host.directory)


def write_settings(directory, **settings):
    path = directory / "cluster.toml"
    lines = [line for line in path.read_text().splitlines() if line.split("=")[0].strip() not in settings]
    path.write_text("\n".join([f"{key} = {json.dumps(value)}" for key, value in settings.items()] + lines) + "\n")


def append_group(directory, group):
    """Appends the three members of a data group to the cluster.toml of a cluster on loopback."""
    with open(directory / "cluster.toml", "a") as config_file:
        for member in range(3):
            port = support.arguments.port + 100 + 2 * member
            config_file.write(f'\n[nodes.data-{group}-{member}]\nhost = "127.0.0.1"\nport = {port}\nmetrics_port = {port + 1}\n')


def install_cluster(hosts, init_options, **settings):
    """Follows the installation steps of docs/operations.md, and returns the URLs."""
    hosts[0].run_command("init", "--event-loops", 2, "--port", support.arguments.port, *init_options.split())
    write_settings(hosts[0].directory, cache_size_mb=64, **settings)
    copy_configuration(hosts[0], hosts)
    used_names = {node["host"] for node in hosts[0].read_nodes().values()}
    for host in hosts:
        if host.name in used_names:
            host.run_command("up", "--host", host.name, "--create")
    hosts[0].run_command("wait", "--all")
    return hosts[0].run_command("url").stdout.split()
