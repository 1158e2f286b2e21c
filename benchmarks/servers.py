"""Starts and stops the servers that the benchmarks compare. All listen on loopback only."""

import contextlib
import json
import os
import secrets
import shutil
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

POSTGRES_BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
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


class BenchmarkError(Exception):
    """A command failed, or a server did not behave as the benchmark requires."""


@dataclass(frozen=True)
class Server:
    """A running system. The descendants of a process belong to the same role."""

    urls: list[str]
    process_ids_by_role: dict[str, list[int]]


def run_command(*arguments: object, user: str | None = None, stdin_text: str = "") -> str:
    """Returns the command's standard output. `user` is the operating system user that runs it."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command,
        input=stdin_text,
        capture_output=True,
        text=True,
        check=False,
        user=user,
        cwd="/" if user else None,
    )
    if result.returncode != 0:
        raise BenchmarkError(
            f"{command[0]} exited with status {result.returncode}: {result.stderr.strip()}"
        )
    return result.stdout


def build_psql_command(url: str) -> list[str]:
    """Returns a psql command that prints bare rows and exits at the first error."""
    return [str(POSTGRES_BINARY_DIRECTORY / "psql"), "-XqAt", "-v", "ON_ERROR_STOP=1", "-d", url]


def run_sql(url: str, sql: str) -> str:
    return run_command(*build_psql_command(url), "-c", sql).strip()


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
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="postgres-")))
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
def start_snapshard(
    binary: Path, port: int, group_count: int, coordinator_count: int, loop_count: int | None = None
) -> Iterator[Server]:
    """A `loop_count` of None leaves the event loops per coordinator at their default."""
    loop_options = ["--event-loops", loop_count] if loop_count else []
    with tempfile.TemporaryDirectory(prefix="snapshard-") as directory:

        def run_cluster_command(verb: str, *arguments: object) -> str:
            return run_command(binary, "cluster", verb, "--dir", f"{directory}/cluster", *arguments)

        try:
            run_cluster_command(
                "up", "--groups", group_count, "--coordinators", coordinator_count, "--port", port,
                *loop_options,
            )  # fmt: skip
            process_ids = defaultdict(list)
            for node in json.loads(run_cluster_command("status", "--json"))["nodes"]:
                role = node["role"]
                if role != "coordinator":
                    role += " primary" if node["state"] == "primary" else " standby"
                process_ids[role].append(node["pid"])
            yield Server(run_cluster_command("url").split(), dict(process_ids))
        finally:
            # If `up` has failed, there may be no cluster, and its error is the one to report.
            with contextlib.suppress(BenchmarkError):
                run_cluster_command("down")


def measure_cpu_seconds(process_ids_by_role: Mapping[str, list[int]]) -> dict[str, float]:
    """Returns each role's user and system time, including descendants that have exited."""
    children = defaultdict(list)
    tick_counts = {}
    for stat_file in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            # proc(5): after the command name come state and ppid; utime to cstime are 14 to 17.
            fields = stat_file.read_text().rpartition(")")[2].split()
            process_id = int(stat_file.parent.name)
            children[int(fields[1])].append(process_id)
            tick_counts[process_id] = sum(map(int, fields[11:15]))

    def count_ticks(process_id: int) -> int:
        if process_id not in tick_counts:
            raise BenchmarkError(f"process {process_id} has exited")
        return tick_counts[process_id] + sum(map(count_ticks, children[process_id]))

    return {
        role: sum(map(count_ticks, process_ids)) / os.sysconf("SC_CLK_TCK")
        for role, process_ids in process_ids_by_role.items()
    }
