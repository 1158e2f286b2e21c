"""A cluster whose nodes are child processes, driven only by the documented commands."""

import collections
import concurrent.futures
import dataclasses
import json
import os
import re
import signal
import subprocess
import threading
import time
import tomllib
import urllib.request

import psycopg

import hosts
from history import get_time

RESTART_DELAY = 2  # As RestartSec in the systemd unit.
MANAGER = "manager"
PATH_COUNTERS = ["coordinator_early_prepares_total", "coordinator_withdrawn_prepares_total",
                 "coordinator_repeated_first_statements_total", "coordinator_retries_total",
                 "coordinator_client_retries_total", "data_commit_dependencies_total",
                 "coordinator_statement_retries_total"]
ZONE_COUNT = 3
PRIMARY_ZONE = 0


@dataclasses.dataclass(eq=False)
class Node:
    name: str
    address: str
    metrics_port: int
    data_directory: object
    log_file: object
    zone: int = 0
    host: hosts.NetworkHost = None
    disk: hosts.Disk = None
    process: subprocess.Popen = None  # None unless the node is meant to run.

    @property
    def group(self):
        """A data group's index, MANAGER, or None for a coordinator."""
        role, index, *_ = self.name.split("-")
        return int(index) if role == "data" else MANAGER if role == MANAGER else None

    @property
    def index(self):
        return int(self.name.rsplit("-", 1)[1])


class Testbed:
    def __init__(self, options):
        self.binary = options.binary
        self.directory = options.output / "cluster"
        self.exits = []  # (node, exit status) of the processes that ended by themselves.
        self.lock = threading.RLock()
        prefix = hosts.SUBNET_PREFIX if options.isolate else "127.0.0."
        addresses = [f"{prefix}{10 + index}"
                     for index in range(3 + options.coordinators + 3 * options.groups)]
        data_index = 3 + options.coordinators
        if options.shared_hosts:  # The data nodes are on the last three.
            addresses = [addresses[index % 3 + (options.shared_hosts - 3) * (index >= data_index)]
                         for index in range(len(addresses))]
        if options.zones:
            addresses = [f"{address}@{index % ZONE_COUNT}"
                         for index, address in enumerate(addresses)]
        self.run("init", "--manager-hosts", ",".join(addresses[:3]),
                 *(["--primary-zone", PRIMARY_ZONE] if options.zones else []),
                 "--coordinator-hosts", ",".join(addresses[3:data_index]),
                 "--hosts", ",".join(sorted(set(addresses[data_index:]))),
                 "--groups", options.groups, "--coordinators", options.coordinators,
                 "--event-loops", 2, "--port", options.port)
        config_file = self.directory / "cluster.toml"
        config_text = config_file.read_text()
        for setting in options.setting:
            config_text = re.sub(rf"(?m)^{setting.split('=')[0].strip()} *=.*", "", config_text)
            config_text = f"{setting}\n{config_text}"
        config_file.write_text(config_text)
        config = tomllib.loads(config_text)
        (self.directory / "logs").mkdir(exist_ok=True)
        self.nodes = [Node(name, fields["host"], fields["metrics_port"],
                           self.directory / "data" / name, self.directory / "logs" / f"{name}.log")
                      for name, fields in config["nodes"].items()]
        self.groups = list(range(options.groups))
        self.coordinators = self.get_members(None)
        self.data_nodes = [node for node in self.nodes if node.group in self.groups]
        zones = {address: int(zone) for zone, zone_addresses in config.get("zones", {}).items()
                 for address in zone_addresses}
        for node in self.nodes:
            node.zone = zones.get(node.address, self.get_host_nodes(node)[0].index % ZONE_COUNT)
        self.urls = self.run("url").split()
        if options.isolate:
            self.isolate_nodes()

    def isolate_nodes(self):
        hosts.create_bridge()
        for node in self.nodes:
            node.host = (self.get_host_nodes(node)[0].host
                         or hosts.NetworkHost(node.name, node.address))
            if node.group is not None:
                node.disk = hosts.Disk(self.directory / f"{node.name}.img", node.data_directory)

    def run(self, command, *arguments, directory=None):
        """Returns the output of `snapshard cluster COMMAND`."""
        return subprocess.check_output([self.binary, "cluster", command, "--dir",
                                        directory or self.directory, *map(str, arguments)],
                                       text=True)

    def connect(self, coordinator, **parameters):
        return psycopg.connect(self.urls[coordinator.index], autocommit=True, connect_timeout=5,
                               **parameters)

    def create_cluster(self):
        for address in {node.address for node in self.nodes}:
            self.run("prepare", "--host", address)
        self.start(self.nodes)
        self.wait_until_recovered()
        threading.Thread(target=self.restart_exited_nodes, daemon=True).start()

    def spawn(self, node, directory, environment=None):
        # As under systemd, each node has its own session, and so its own scheduler group.
        with open(node.log_file, "a") as log_file:
            return subprocess.Popen(
                [*(node.host.command_prefix if node.host else []), self.binary, "node",
                 "--config", directory / "cluster.toml", "--name", node.name],
                stdout=log_file, stderr=log_file, start_new_session=True,
                env={**os.environ, **(environment or {})})

    def start(self, nodes, environment=None):
        with self.lock:
            for node in nodes:
                node.process = self.spawn(node, self.directory, environment)

    def send_signal(self, nodes, signal_number):
        with self.lock:
            for node in nodes:
                node.process.send_signal(signal_number)

    def stop(self, nodes, signal_number=signal.SIGKILL):
        with self.lock:
            running_nodes = [node for node in nodes if node.process]
            self.exits += [(node, node.process.returncode) for node in running_nodes
                           if node.process.poll() is not None]
            self.send_signal(running_nodes, signal_number)
            for node in running_nodes:
                status = node.process.wait(timeout=60)
                if signal_number == signal.SIGTERM and status != 0:
                    self.exits.append((node, status))
                node.process = None

    def restart_exited_nodes(self):
        while True:
            time.sleep(RESTART_DELAY)
            with self.lock:
                for node in self.nodes:
                    if node.process and node.process.poll() is not None:
                        self.stop([node])
                        self.start([node])

    def get_members(self, group):
        return [node for node in self.nodes if node.group == group]

    def get_peers(self, node):
        return [member for member in self.get_members(node.group) if member is not node]

    def get_host_nodes(self, node):
        """Returns the nodes on the node's host. The first two have the host's relays."""
        return [other for other in self.nodes if other.address == node.address]

    def get_states(self, directory=None):
        status = json.loads(self.run("status", "--json", directory=directory))
        return {node["name"]: node["state"] for node in status["nodes"]}

    def read_metrics(self, nodes, names):
        """Returns {(a node's process, name): value}, with 0 for a metric that a node lacks."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        values = {}
        for node in nodes:
            with opener.open(f"http://{node.address}:{node.metrics_port}/metrics") as response:
                text = response.read().decode()
            for name in names:
                values[node.process, name] = sum(
                    map(int, re.findall(rf"(?m)^snapshard_{name}\S* (\d+)", text)))
        return values

    def get_primary(self, group):
        for _ in range(300):
            states = self.get_states()
            for node in self.get_members(group):
                if states[node.name] == "primary":
                    return node
            time.sleep(0.1)
        raise TimeoutError(f"group {group} has no primary")

    def wait_until_recovered(self):
        self.run("wait", "--all", "--timeout", 120)

    def set_filters(self, senders_by_receiver, action=hosts.DROP):
        """Discards each receiver's input from its senders, in place of its host's earlier rules."""
        conditions = {receiver.host: {f"ip saddr {sender.address}" for sender in senders
                                      if sender.host is not receiver.host}
                      for receiver, senders in senders_by_receiver.items()}
        with concurrent.futures.ThreadPoolExecutor(len(self.nodes)) as executor:
            list(executor.map(lambda host: host.drop_input(*conditions[host], action=action),
                              conditions))

    def cut_input(self, receivers, senders):
        self.set_filters(dict.fromkeys(receivers, senders))

    def cut_links(self, side_pairs, action=hosts.DROP):
        """Separates the two sides of each pair, in both directions."""
        senders_by_receiver = collections.defaultdict(list)
        for sides in side_pairs:
            for receivers, senders in (sides, reversed(sides)):
                for receiver in receivers:
                    senders_by_receiver[receiver] += senders
        self.set_filters(senders_by_receiver, action)

    def partition(self, side, other_side, action=hosts.DROP):
        self.cut_links([(side, other_side)], action)

    def heal_network(self):
        self.cut_input(self.nodes, [])

    def create_marker_rows(self, keys_by_group):
        """Creates a row on each group, for the faults' own transactions."""
        self.marker_keys = [keys[0] for keys in keys_by_group.values()]
        with self.connect(self.coordinators[0]) as connection:
            connection.execute("CREATE TABLE fault_markers "
                               "(id bigint PRIMARY KEY, value bigint NOT NULL, padding text)")
            for key in self.marker_keys:
                connection.execute(f"INSERT INTO fault_markers VALUES ({key}, 0)")

    def wait_for_writes(self, coordinator, timeout):
        """Returns whether a write to all marker rows committed within the timeout."""
        deadline = get_time() + timeout
        while (remaining := deadline - get_time()) > 0.01:
            try:
                with self.connect(coordinator) as connection:
                    connection.execute(f"SET statement_timeout = {int(remaining * 1000)}")
                    connection.execute("UPDATE fault_markers SET value = value + 1")
                    return True
            except psycopg.OperationalError:
                time.sleep(0.05)
        return False
