"""Starts and stops the servers that the benchmarks compare. All listen on loopback only."""

import contextlib
import os
import secrets
import shutil
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from commands import POSTGRES_BINARY_DIRECTORY, BenchmarkError, run_command, run_sql, set_sslmode
from local_cluster import start_cluster
from processes import create_server_directory, measure_cpu_seconds

STANDBY_TIMEOUT_S = 60

# Durability is at its defaults: fsync, synchronous_commit and full_page_writes are on.
POSTGRES_SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "",
    "wal_buffers": "64MB",
    "checkpoint_timeout": "30min",
    "max_wal_size": "10GB",
    "random_page_cost": "1.1",
    "hot_standby": "off",
    "jit": "off",
    "huge_pages": "off",
}


@dataclass(frozen=True)
class Server:
    """A running system. The descendants of a process belong to the same role."""

    urls: list[str]
    process_ids_by_role: dict[str, list[int]]

    def with_sslmode(self, sslmode: str) -> "Server":
        return Server([set_sslmode(url, sslmode) for url in self.urls], self.process_ids_by_role)

    def measure_total_cpu_seconds(self) -> float:
        return sum(measure_cpu_seconds(self.process_ids_by_role).values())


def get_postgres_user() -> str | None:
    """Returns the user that runs PostgreSQL, which refuses to run as root."""
    return "postgres" if os.geteuid() == 0 else None


def run_postgres_tool(name: str, *arguments: object) -> None:
    run_command(POSTGRES_BINARY_DIRECTORY / name, *arguments, user=get_postgres_user())


def create_primary(data_directory: Path, password: str, settings: Mapping[str, str]) -> None:
    password_file = data_directory.with_name("password")
    password_file.write_text(password)
    run_postgres_tool(
        "initdb", "-N", "-U", "postgres", "-A", "scram-sha-256", "-E", "UTF8", "--locale=C",
        "--pwfile", password_file, data_directory,
    )  # fmt: skip
    run_command(
        "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost",
        "-keyout", data_directory / "server.key", "-out", data_directory / "server.crt",
        user=get_postgres_user(),
    )  # fmt: skip
    with (data_directory / "postgresql.conf").open("a") as configuration:
        for name, value in {**POSTGRES_SETTINGS, "ssl": "on", **settings}.items():
            configuration.write(f"{name} = '{value}'\n")


def start_postgres_node(cleanup: contextlib.ExitStack, data_directory: Path, port: int) -> int:
    """Returns the postmaster's process ID."""
    log_file = data_directory.with_suffix(".log")
    try:
        run_postgres_tool("pg_ctl", "start", "-D", data_directory, "-l", log_file, f"-o-p{port}")
    except BenchmarkError as error:
        raise BenchmarkError(f"{error}\n{log_file.read_text()}") from error
    cleanup.callback(run_postgres_tool, "pg_ctl", "stop", "-D", data_directory, "-m", "immediate")
    return int((data_directory / "postmaster.pid").read_text().split()[0])


def wait_for_standbys(url: str, standby_count: int) -> None:
    deadline = time.monotonic() + STANDBY_TIMEOUT_S
    sql = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
    while int(run_sql(url, sql)) < standby_count:
        if time.monotonic() > deadline:
            raise BenchmarkError(f"{standby_count} standbys did not become synchronous")
        time.sleep(0.1)


@contextlib.contextmanager
def start_postgres(port: int, standby_count: int, settings: Mapping[str, str]) -> Iterator[Server]:
    """Runs a primary on `port` and standbys on the next ports. A commit waits for one standby."""
    with contextlib.ExitStack() as cleanup:
        directory = cleanup.enter_context(create_server_directory("postgres-"))
        if user := get_postgres_user():
            shutil.chown(directory, user)
        password = secrets.token_hex(16)
        url = f"postgresql://postgres:{password}@127.0.0.1:{port}/postgres?sslmode=disable"
        if standby_count > 0:
            settings = {"synchronous_standby_names": "ANY 1 (*)", **settings}
        create_primary(directory / "primary", password, settings)
        process_ids = defaultdict(list)
        process_ids["primary"].append(start_postgres_node(cleanup, directory / "primary", port))
        for index in range(1, standby_count + 1):
            standby = directory / f"standby{index}"
            run_postgres_tool(
                "pg_basebackup", "-d", url, "-D", standby, "--write-recovery-conf", "--no-sync",
                "--checkpoint=fast", "--create-slot", "--slot", standby.name,
            )  # fmt: skip
            process_ids["standby"].append(start_postgres_node(cleanup, standby, port + index))
        wait_for_standbys(url, standby_count)
        yield Server([url], dict(process_ids))


@contextlib.contextmanager
def start_snapshard(binary: Path, *cluster_options: object) -> Iterator[Server]:
    """`cluster_options` are those of `snapshard cluster up`."""
    with start_cluster(binary, *cluster_options) as cluster:
        process_ids = defaultdict(list)
        for node in cluster.list_nodes():
            role = node["role"]
            if role != "coordinator":
                role += " primary" if node["state"] == "primary" else " standby"
            process_ids[role].append(node["pid"])
        yield Server(cluster.list_urls(), dict(process_ids))
