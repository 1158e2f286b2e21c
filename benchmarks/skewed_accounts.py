#!/usr/bin/python3
"""Measures each system's wallet throughput with interactive clients and Zipf-distributed accounts.

Clients use TLS, and the report repeats. Each system starts anew under $TMPDIR in every round, and
runs a closed loop for each isolation level and client count. The stored data is checked after each.
The exit status is 1 after a failed check or another error.
"""

import argparse
import itertools
import sys
from collections import defaultdict

from commands import BenchmarkError, run_command
from options import add_integer_options
from servers import Server
from system_comparison import add_system_options, print_table
from wallet_comparison import add_load_options, run_wallet, start_wallet_server

ISOLATION_LEVELS = ["read-committed", "repeatable-read"]
DECLARATION = "ALTER TABLE accounts ALTER COLUMN balance SET (reservable = true)"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    add_load_options(parser)
    parser.add_argument("--zipf", type=float, default=0.99, help="the exponent")
    parser.add_argument("--connections", type=int, nargs="+", default=[16, 64, 1000], help="counts")
    parser.add_argument(
        "--isolation", nargs="+", choices=ISOLATION_LEVELS, default=ISOLATION_LEVELS, help="levels"
    )
    parser.add_argument("--reservable", action="store_true", help="a reservable balance column")
    add_integer_options(parser, ("--duration", 5, "measured seconds of each case"))
    return parser.parse_args()


def measure_case(server: Server, options: argparse.Namespace, level: str, client_count: int) -> str:
    result = run_wallet(
        server, options, "--zipf", options.zipf, "--isolation", level,
        "--connections", client_count, "--warmup", options.warmup, "--duration", options.duration,
    )  # fmt: skip
    return f"{result['tps']:.0f} ({result['types']['transfer']['latency_ms']['p99']:.0f})"


def main() -> None:
    options = parse_options()
    results = defaultdict(list)
    for system in options.systems * options.rounds:
        client_count = max(options.connections)
        with start_wallet_server(system, options.port, client_count, 1, options.groups) as server:
            run_wallet(server, options, "--load", "--duration", 0)
            if options.reservable and system != "postgres":
                run_command("psql", server.urls[0], "-Xc", DECLARATION)
            for level, count in itertools.product(options.isolation, options.connections):
                cell = measure_case(server, options, level, count)
                results[f"{level}, {count} clients", system].append(cell)
    print("Transactions/s (transfer p99 in ms)")
    print_table(options.systems, results)


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
