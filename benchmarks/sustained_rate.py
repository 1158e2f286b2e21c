#!/usr/bin/python3
"""Finds each system's highest open-loop rate with a transfer p99 within a limit.

Clients are interactive and use TLS, the report repeats, and a commit waits for both standbys. Each
search starts a new server under $TMPDIR, times one client, and lowers the rate from a closed loop's
throughput until one is sustained. The stored data is checked after each rate. The wallet runs
through `snapshard bench`, and the payments through pgbench.
The exit status is 1 after a failed check or another error.
"""

import argparse
import contextlib
import json
import sys
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from commands import BenchmarkError, run_command, run_sql
from local_cluster import Json
from options import DEFAULT_BINARY, add_integer_options
from scenarios import PAYMENTS
from servers import Server, start_postgres, start_snapshard
from system_comparison import add_system_options, print_table
from wallet_pgbench import RunResult, Workload, load_accounts, run_workload

# pgbench skips no transaction, so a lower share of the rate means that it has fallen behind.
MIN_COMPLETED_FRACTION = 0.98


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    parser.add_argument("--client", type=Path, default=DEFAULT_BINARY, help="the load generator")
    parser.add_argument("--workload", choices=["wallet", "payments"], default="wallet")
    parser.add_argument(
        "--protocol", choices=["prepared", "extended"], default="prepared", help="of the payments"
    )
    add_integer_options(
        parser,
        ("--limit-ms", 50, "of the transfer p99"),
        ("--accounts", 4_000_000, "number of accounts"),
        ("--first-percent", 100, "the first rate, in percent of a closed loop's throughput"),
        ("--step", 5, "percentage points by which each further rate is lower"),
        ("--warmup", 2, "seconds before each measurement"),
        ("--duration", 10, "measured seconds of each rate"),
        ("--threads", 10, "of the load generator; each carries about 8,000 transactions/s"),
        ("--groups", 4, "Snapshard's data groups"),
        ("--snapshard-clients", 1000, "connections"),
        ("--postgres-clients", 100, "connections"),
    )
    return parser.parse_args()


def start_server(
    system: str, options: argparse.Namespace
) -> contextlib.AbstractContextManager[Server]:
    if system != "postgres":
        return start_snapshard(
            Path(system), "--port", options.port, "--groups", options.groups, "--coordinators", 2
        )
    settings = {
        "shared_buffers": "8GB",
        "max_connections": str(options.postgres_clients + 20),
        "synchronous_standby_names": "ANY 2 (*)",
    }
    return start_postgres(options.port, 2, settings)


def get_client_count(system: str, options: argparse.Namespace) -> int:
    return int(options.postgres_clients if system == "postgres" else options.snapshard_clients)


def search_rate(
    peak_rate: float, is_sustained: Callable[[int], bool], options: argparse.Namespace
) -> dict[str, str]:
    """Returns the cell of the highest rate, by the name of its row."""
    percentages = range(options.first_percent, 0, -options.step)
    rates = (round(peak_rate * percentage / 100) for percentage in percentages)
    highest_rate = next((rate for rate in rates if is_sustained(rate)), 0)
    return {f"Highest rate within {options.limit_ms} ms": str(highest_rate)}


def measure_payments(system: str, server: Server, options: argparse.Namespace) -> dict[str, str]:
    """Returns the system's cell in each row of the table."""
    workload = Workload(
        account_count=options.accounts,
        client_count=get_client_count(system, options),
        thread_count=options.threads,
        protocol=options.protocol,
        warmup_s=options.warmup,
        duration_s=options.duration,
        scenario=PAYMENTS,
    )

    def run_payments(rate: int | None) -> RunResult:
        result = run_workload(server, replace(workload, rate=rate))
        print(
            f"{system} at {rate or 'any rate'}: {result.tps:.0f} tps, payment p99 "
            f"{result.transfer_p99_ms:.1f} ms, server CPU {result.get_server_cpu_us():.0f} us",
            file=sys.stderr,
        )
        if not result.is_correct():
            raise BenchmarkError(f"{system} had a failed transaction or a wrong result: {result}")
        return result

    def is_sustained(rate: int) -> bool:
        result = run_payments(rate)
        is_complete = result.tps >= MIN_COMPLETED_FRACTION * rate
        return is_complete and result.transfer_p99_ms <= options.limit_ms

    load_accounts(server.urls[0], options.accounts, PAYMENTS)
    run_sql(server.urls[0], f"VACUUM ANALYZE {PAYMENTS.account_table}")
    if system == "postgres":
        run_sql(server.urls[0], "CHECKPOINT")
    peak = run_payments(None)
    return search_rate(peak.tps, is_sustained, options) | {
        "Closed loop, tps": f"{peak.tps:.0f}",
        "Closed loop, server CPU per transaction, us": f"{peak.get_server_cpu_us():.0f}",
    }


def measure_wallet(system: str, server: Server, options: argparse.Namespace) -> dict[str, str]:
    """Returns the system's cell in each row of the table."""
    client_count = get_client_count(system, options)

    def run_wallet(*arguments: object) -> Json:
        output = run_command(
            options.client, "bench", "wallet", "--url", " ".join(server.urls), "--json", "--quiet",
            "--accounts", options.accounts, "--threads", options.threads, *arguments,
        )  # fmt: skip
        result: Json = json.loads(output)
        return result

    def is_sustained(rate: int) -> bool:
        result = run_wallet(
            "--rate", rate, "--connections", client_count,
            "--warmup", options.warmup, "--duration", options.duration,
        )  # fmt: skip
        transfer_ms = result["types"]["transfer"]["latency_ms"]
        print(
            f"{system} at {rate}/s: {result['tps']:.0f} tps, transfer p50 {transfer_ms['p50']:.1f} "
            f"and p99 {transfer_ms['p99']:.1f} ms, "
            f"read p99 {result['types']['balance']['latency_ms']['p99']:.1f} ms",
            *result["warnings"],
            sep="; ",
            file=sys.stderr,
        )
        return not result["warnings"] and transfer_ms["p99"] <= options.limit_ms

    run_wallet("--load", "--duration", 0)
    idle = run_wallet("--connections", 1, "--report", "none", "--warmup", 1, "--duration", 2)
    peak_rate = run_wallet("--connections", client_count, "--warmup", 1, "--duration", 3)["tps"]
    cells = search_rate(peak_rate, is_sustained, options)
    for name in ("transfer", "balance"):
        cells[f"One client, {name} p50, ms"] = f"{idle['types'][name]['latency_ms']['p50']:.2f}"
    return cells


def main() -> None:
    options = parse_options()
    measure_system = measure_wallet if options.workload == "wallet" else measure_payments
    results = defaultdict(list)
    for system in options.systems * options.rounds:
        with start_server(system, options) as server:
            cells = measure_system(system, server.with_sslmode("require"), options)
        for name, cell in cells.items():
            results[name, system].append(cell)
    print_table(options.systems, results)


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
