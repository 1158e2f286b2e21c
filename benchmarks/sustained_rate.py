#!/usr/bin/python3
"""Finds each system's highest open-loop wallet rate with a transfer p99 within a limit.

Clients are interactive and use TLS, the report repeats, and a commit waits for both standbys. Each
search starts a new server under $TMPDIR, times one client, and lowers the rate from a closed loop's
throughput until one is sustained. The stored data is checked after each rate.
The exit status is 1 after a failed check or another error.
"""

import argparse
import functools
import sys
from collections import defaultdict

import wallet_comparison
from commands import BenchmarkError
from options import add_integer_options
from servers import Server
from system_comparison import add_system_options, print_table
from wallet_comparison import add_load_options, start_wallet_server


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    add_load_options(parser)
    add_integer_options(
        parser,
        ("--limit-ms", 50, "of the transfer p99"),
        ("--first-percent", 100, "the first rate, in percent of a closed loop's throughput"),
        ("--step", 5, "percentage points by which each further rate is lower"),
        ("--duration", 10, "measured seconds of each rate"),
        ("--snapshard-clients", 1000, "connections"),
        ("--postgres-clients", 200, "connections"),
    )
    return parser.parse_args()


def measure_system(system: str, server: Server, options: argparse.Namespace) -> dict[str, str]:
    """Returns the system's cell in each row of the table."""
    client_count = options.postgres_clients if system == "postgres" else options.snapshard_clients
    run_wallet = functools.partial(wallet_comparison.run_wallet, server, options)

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
    percentages = range(options.first_percent, 0, -options.step)
    rates = (round(peak_rate * percentage / 100) for percentage in percentages)
    rate = next(filter(is_sustained, rates), 0)
    cells = {f"Highest rate within {options.limit_ms} ms": str(rate)}
    for name in ("transfer", "balance"):
        cells[f"One client, {name} p50, ms"] = f"{idle['types'][name]['latency_ms']['p50']:.2f}"
    return cells


def main() -> None:
    options = parse_options()
    results = defaultdict(list)
    for system in options.systems * options.rounds:
        with start_wallet_server(system, options.port, options.postgres_clients, 2) as server:
            cells = measure_system(system, server, options)
        for name, cell in cells.items():
            results[name, system].append(cell)
    print_table(options.systems, results)


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
