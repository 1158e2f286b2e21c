"""A cluster on loopback addresses, each of which is a host with its own directory and agent."""

import contextlib
import shutil
import subprocess

from support.cluster import BINARY, Cluster, kill_processes, wait_until
from support.ports import reserve_ports

SHARED_FILE_NAMES = ["cluster.toml", "cluster.key", "password", "server.crt", "server.key"]


class Host(Cluster):
    """Its commands run in its own directory, and know the processes of its own nodes."""

    def __init__(self, directory, first_port, argument, max_member_count):
        super().__init__(directory, first_port)
        self.argument, self.max_member_count = argument, max_member_count
        self.address = argument.split("@")[0]
        self.agent = None

    def start_agent(self):
        with (self.directory / "agent.log").open("ab") as log_file:
            self.agent = subprocess.Popen(
                [BINARY, "cluster", "agent", "--dir", self.directory, "--host", self.argument,
                 "--max-members", str(self.max_member_count)], stdout=log_file, stderr=log_file)

    def get_local_nodes(self):
        return [node for node in self.get_nodes()
                if node["link_address"].startswith(f"{self.address}:")]

    def list_members(self):
        return [node["name"] for node in self.get_local_nodes() if node["role"] != "coordinator"]

    def list_directories(self):
        return sorted(path.name for path in self.directory.glob("data/*"))

    def kill_all_processes(self):
        if self.agent is not None:
            self.agent.kill()
            self.agent.wait()

        # It also finds a node that has only just started, or that the configuration has moved.
        def kill_nodes():
            pids = subprocess.run(["pgrep", "-f", f"node --config {self.config_file} "],
                                  capture_output=True, text=True, check=False).stdout.split()
            with contextlib.suppress(ProcessLookupError):
                kill_processes(map(int, pids))
            return not pids
        wait_until(kill_nodes)


class AgentCluster:
    def __init__(self, directory, first_port):
        self.directory, self.first_port = directory, first_port
        self.bootstrap = Cluster(directory / "bootstrap", first_port)
        self.hosts = []

    def add_host(self, argument, max_member_count=0, is_founding=False):
        """Gives the host the files that `cluster init` wrote, and starts its agent."""
        host = Host(self.directory / argument, self.first_port, argument, max_member_count)
        host.directory.mkdir()
        for name in SHARED_FILE_NAMES:
            shutil.copy(self.bootstrap.directory / name, host.directory)
        self.hosts.append(host)
        if is_founding:
            host.run("prepare", "--host", host.address)
        host.start_agent()
        return host


@contextlib.contextmanager
def run_agent_cluster(directory, member_hosts, coordinator_host, group_count=1, **settings):
    """Yields the cluster once it serves. Its hosts are in the order of the arguments."""
    with reserve_ports(4 * (group_count + 4)) as first_port:
        cluster = AgentCluster(directory, first_port)
        cluster.bootstrap.run("init", "--hosts", ",".join(member_hosts), "--coordinator-hosts",
                              coordinator_host, "--groups", group_count, "--coordinators", 1,
                              "--event-loops", 2, "--port", first_port)
        lines = [f"{key} = {value}\n" for key, value in settings.items()]
        config_file = cluster.bootstrap.config_file
        lines += [line for line in config_file.read_text().splitlines(keepends=True)
                  if line.split(" = ")[0] not in settings]
        config_file.write_text("".join(lines))
        try:
            for argument in [*member_hosts, coordinator_host]:
                cluster.add_host(argument, is_founding=True)
            cluster.bootstrap.wait_until_recovered()
            wait_until(lambda: all((host.directory / "membership.toml").exists()
                                   for host in cluster.hosts))
            yield cluster
        finally:
            for host in cluster.hosts:
                host.kill_all_processes()
            for host in cluster.hosts:
                host.destroy()
