#!/usr/bin/python3
"""Times query protocols, connection set-up, COPY and streaming on PostgreSQL and on Snapshard.

Both systems keep three copies of the data. Each round starts new servers under $TMPDIR. A cell
lists every round as "wall time (server CPU time)", in microseconds per operation.
"""

import argparse
import contextlib
import functools
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import servers
from compare_with_postgres import DEFAULT_BINARY, parse_positive_integer
from scenarios import WALLET
from servers import BenchmarkError, Server, build_psql_command, measure_cpu_seconds, run_command
from wallet_pgbench import load_accounts

# Takes a URL and the account count. Returns the number of operations and the seconds they took.
Case = Callable[[str, int], tuple[int, float]]


def copy_accounts_in(url: str, account_count: int) -> tuple[int, float]:
    return account_count, load_accounts(url, account_count)


def read_accounts(statement: str, url: str, account_count: int) -> tuple[int, float]:
    start_time = time.monotonic()
    output = run_command(*build_psql_command(url), "-c", statement)
    seconds = time.monotonic() - start_time
    if output.count("\n") != account_count:
        raise BenchmarkError(f"{statement} did not return {account_count} rows")
    return account_count, seconds


def run_pgbench(script: str, options: str, url: str, account_count: int) -> tuple[int, float]:
    duration_s = 3
    output = run_command(
        servers.POSTGRES_BINARY_DIRECTORY / "pgbench", "-n", "--max-tries=10", f"-T{duration_s}",
        f"-Daccount_count={account_count}", f"-f{WALLET.directory / script}.pgbench",
        *options.split(), url,
    )  # fmt: skip
    return int(re.findall(r"actually processed: (\d+)", output)[0]), duration_s


def connect_with_tls(url: str, account_count: int) -> tuple[int, float]:
    return run_pgbench("balance", "-C", url.replace("=disable", "=require"), account_count)


CASES: dict[str, Case] = {
    "COPY in, per row": copy_accounts_in,
    "COPY out, per row": functools.partial(read_accounts, "COPY accounts TO STDOUT"),
    "SELECT *, per row": functools.partial(read_accounts, "SELECT * FROM accounts"),
    **{
        f"{script}, {protocol}, 64 clients": functools.partial(
            run_pgbench, script, f"-M{protocol} -c64 -j4"
        )
        for script in ["balance", "transfer"]
        for protocol in ["simple", "extended", "prepared"]
    },
    "balance, prepared, 1 client": functools.partial(run_pgbench, "balance", "-Mprepared"),
    "connect and read, 1 client": functools.partial(run_pgbench, "balance", "-C"),
    "the same with TLS": connect_with_tls,
}


def run_cases(server: Server, account_count: int) -> Iterator[tuple[str, str]]:
    url = server.urls[0].partition("?")[0] + "?sslmode=disable"
    for name, run_case in CASES.items():
        start_cpu = sum(measure_cpu_seconds(server.process_ids_by_role).values())
        operation_count, seconds = run_case(url, account_count)
        cpu_seconds = sum(measure_cpu_seconds(server.process_ids_by_role).values()) - start_cpu
        wall_us, cpu_us = (1e6 * total / operation_count for total in (seconds, cpu_seconds))
        yield name, f"{float(f'{wall_us:.3g}'):g} ({float(f'{cpu_us:.3g}'):g})"


def start_server(system: str, port: int) -> contextlib.AbstractContextManager[Server]:
    if system == "postgres":
        return servers.start_postgres(port, 2, {"shared_buffers": "1GB"})
    return servers.start_snapshard(Path(system), port, group_count=4, coordinator_count=1)


def add_system_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "systems",
        nargs="*",
        default=["postgres", str(DEFAULT_BINARY)],
        help='"postgres", or the path of a snapshard executable',
    )
    parser.add_argument("--rounds", type=parse_positive_integer, default=3)
    parser.add_argument("--port", type=parse_positive_integer, default=25432)


def print_table(systems: list[str], results: dict[tuple[str, str], list[str]]) -> None:
    """`results` has the cells of all rounds, by case and system."""
    print("| Case |", " | ".join(Path(system).name for system in systems), "|")
    print("|---" * (len(systems) + 1) + "|")
    for name in dict.fromkeys(name for name, _ in results):
        cells = (", ".join(results[name, system]) for system in systems)
        print(f"| {name} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_system_arguments(parser)
    parser.add_argument("--accounts", type=parse_positive_integer, default=1_000_000)
    arguments = parser.parse_args()

    results: dict[tuple[str, str], list[str]] = defaultdict(list)
    for system in arguments.systems * arguments.rounds:
        with start_server(system, arguments.port) as server:
            for name, result in run_cases(server, arguments.accounts):
                results[name, system].append(result)
    print_table(arguments.systems, results)


if __name__ == "__main__":
    main()
