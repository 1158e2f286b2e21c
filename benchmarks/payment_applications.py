#!/usr/bin/env python3
"""Runs a card issuer and a marketplace ledger at READ COMMITTED, and checks the stored data.

Every system gets the same SQL, without distribution clauses. The load is a closed loop.
"""

import argparse
import itertools
import re
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from commands import (
    POSTGRES_BINARY_DIRECTORY,
    BenchmarkError,
    build_psql_command,
    run_command,
    set_url_parameter,
)
from options import add_integer_options
from servers import Server
from system_comparison import add_system_options, print_table, start_server

# The scripts and their weights. Each run of a workload's first script makes one payment.
WORKLOADS = {
    "cards": {"purchase": 97, "relay": 3},
    "marketplace": {"order": 80, "payout": 2, "activity": 18},
}
ISOLATION_OPTION = r"-c default_transaction_isolation=read\ committed"
# Several, so that no single pgbench thread limits the rate.
MAX_PROCESS_COUNT = 8


def find_number(pattern: str, report: str) -> float:
    if not (match := re.search(pattern, report)):
        raise BenchmarkError(f"pgbench's report does not match {pattern}:\n{report}")
    return float(match[1])


def run_pgbench(url: str, directory: Path, client_count: int, duration_s: int) -> str:
    # One thread, because pgbench's threads update the counters of a script without a lock.
    weights = WORKLOADS[directory.name]
    return run_command(
        POSTGRES_BINARY_DIRECTORY / "pgbench", "-nr", "-M", "prepared", "-c", client_count,
        "-T", duration_s, "--random-seed=rand",
        *(f"-f{directory / name}.pgbench@{weights[name]}" for name in weights), url,
    )  # fmt: skip


def run_processes(url: str, directory: Path, client_count: int, duration_s: int) -> list[str]:
    """Divides the clients among several pgbench processes, and returns their reports."""
    process_count = min(client_count, MAX_PROCESS_COUNT)
    counts = [(client_count + index) // process_count for index in range(process_count)]
    with ThreadPoolExecutor(process_count) as pool:
        return list(pool.map(lambda count: run_pgbench(url, directory, count, duration_s), counts))


def sum_numbers(pattern: str, reports: list[str]) -> float:
    return sum(find_number(pattern, report) for report in reports)


def measure_workload(
    server: Server, workload: str, options: argparse.Namespace
) -> Iterator[tuple[str, str]]:
    """Yields the name and the value of each measurement."""
    directory = Path(__file__).resolve().with_name(workload)
    url = set_url_parameter(server.with_sslmode("require").urls[0], "options", ISOLATION_OPTION)
    psql = build_psql_command(url)
    run_command(*psql, "-f", directory / "schema.sql")

    all_reports = []
    for client_count in options.clients or (64, 256):
        start_cpu_s = server.measure_total_cpu_seconds()
        reports = run_processes(url, directory, client_count, options.duration)
        cpu_ms = 1e3 * (server.measure_total_cpu_seconds() - start_cpu_s)
        case = f"{client_count} clients"
        script_count = sum_numbers("processed: ([0-9]+)", reports)
        yield f"{case}, scripts/s", f"{sum_numbers('tps = ([0-9.]+) .without', reports):.0f}"
        yield f"{case}, server CPU per script, ms", f"{cpu_ms / script_count:.2f}"
        yield f"{case}, failed", f"{sum_numbers('failed transactions: ([0-9]+)', reports):.0f}"
        all_reports += reports

    serial_report = run_pgbench(url, directory, 1, options.serial_duration)
    statements = re.findall(r"(?m)^ +([0-9.]+) +[0-9]+ +([A-Z].{0,40})", serial_report)
    for index, (latency_ms, sql) in enumerate(statements, 1):
        yield f"one client, ms: {index}. `{sql}`", latency_ms

    payment_count = sum_numbers(" - ([0-9]+) transactions", [*all_reports, serial_report])
    variable = f"payment_count={payment_count:.0f}"
    if violations := run_command(*psql, "-v", variable, "-f", directory / "check.sql"):
        raise BenchmarkError(f"{workload} has stored wrong data:\n{violations}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_system_options(parser)
    parser.add_argument("--workload", choices=WORKLOADS, help="the default is both")
    parser.add_argument("--clients", type=int, action="append", help="the default is 64 and 256")
    add_integer_options(
        parser,
        ("--duration", 15, "seconds with each client count"),
        ("--serial-duration", 3, "seconds with one client"),
    )
    options = parser.parse_args()
    workloads = [options.workload] if options.workload else list(WORKLOADS)
    results = defaultdict(list)
    for workload, _, system in itertools.product(workloads, range(options.rounds), options.systems):
        with start_server(system, options.port) as server:
            for name, value in measure_workload(server, workload, options):
                results[f"{workload}: {name}", system].append(value)
    print_table(options.systems, results)


if __name__ == "__main__":
    main()
