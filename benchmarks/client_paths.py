#!/usr/bin/python3
"""Times query protocols, connection set-up, COPY and streaming on PostgreSQL and on Snapshard.

Both systems keep three copies of the data. Each round starts new servers under $TMPDIR. A cell
lists every round as "wall time (server CPU time)", in microseconds per operation.
"""

import argparse
import functools
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterator

from commands import (
    POSTGRES_BINARY_DIRECTORY,
    BenchmarkError,
    build_psql_command,
    run_command,
    set_sslmode,
)
from options import parse_positive_integer
from scenarios import WALLET
from servers import Server
from system_comparison import add_system_options, print_table, start_server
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
        POSTGRES_BINARY_DIRECTORY / "pgbench", "-n", "--max-tries=10", f"-T{duration_s}",
        f"-Daccount_count={account_count}", f"-f{WALLET.directory / script}.pgbench",
        *options.split(), url,
    )  # fmt: skip
    return int(re.findall(r"actually processed: (\d+)", output)[0]), duration_s


def connect_with_tls(url: str, account_count: int) -> tuple[int, float]:
    return run_pgbench("balance", "-C", set_sslmode(url, "require"), account_count)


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
    url = set_sslmode(server.urls[0], "disable")
    for name, run_case in CASES.items():
        start_cpu = server.measure_total_cpu_seconds()
        operation_count, seconds = run_case(url, account_count)
        cpu_seconds = server.measure_total_cpu_seconds() - start_cpu
        wall_us, cpu_us = (1e6 * total / operation_count for total in (seconds, cpu_seconds))
        yield name, f"{float(f'{wall_us:.3g}'):g} ({float(f'{cpu_us:.3g}'):g})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_system_options(parser)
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
