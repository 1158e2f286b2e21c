#!/usr/bin/python3
"""Runs the wallet at the given rates on each system in alternation.

Clients use TLS, the report repeats, and a commit waits for both standbys. Each round gets a new
server under $TMPDIR, and its stored data is checked after each rate.
The exit status is 1 after a failed check or another error.
"""

import argparse
import sys
from collections import defaultdict

from commands import BenchmarkError
from options import add_integer_options
from servers import Server
from system_comparison import add_system_options, print_table
from wallet_comparison import add_load_options, run_wallet, start_wallet_server


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    add_load_options(parser)
    for name in ("--interactive", "--pipelined"):
        parser.add_argument(
            name, type=int, nargs="+", default=[], metavar="RATE", help="0 is a closed loop"
        )
    add_integer_options(
        parser,
        ("--duration", 15, "measured seconds of each rate"),
        ("--snapshard-clients", 1000, "connections; twice as many if pipelined"),
        ("--postgres-clients", 128, "connections"),
    )
    options = parser.parse_args()
    if not options.interactive and not options.pipelined:
        parser.error("--interactive or --pipelined is required")
    return options


def measure_rate(
    system: str, server: Server, rate: int, is_pipelined: bool, options: argparse.Namespace
) -> dict[str, str]:
    """Returns the system's cell in each row of the table."""
    client_count = options.snapshard_clients * (2 if is_pipelined else 1)
    result = run_wallet(
        server, options, "--warmup", options.warmup, "--duration", options.duration,
        "--connections", options.postgres_clients if system == "postgres" else client_count,
        *(["--rate", rate] if rate else []), *(["--pipeline"] if is_pipelined else []),
    )  # fmt: skip
    client_kind = "Pipelined" if is_pipelined else "Interactive"
    case = f"{client_kind}, {rate}/s" if rate else f"{client_kind}, closed loop"
    return {
        f"{case}: transactions/s": f"{result['tps']:.0f}",
        f"{case}: transfer p99, ms": f"{result['types']['transfer']['latency_ms']['p99']:.0f}",
        f"{case}: reports": str(result["reports"]["completed"]),
    }


def main() -> None:
    options = parse_options()
    results = defaultdict(list)
    steps = [(rate, False) for rate in options.interactive]
    steps += [(rate, True) for rate in options.pipelined]
    for system in options.systems * options.rounds:
        with start_wallet_server(
            system, options.port, options.postgres_clients, 2, options.groups
        ) as server:
            run_wallet(server, options, "--load", "--duration", 0)
            for rate, is_pipelined in steps:
                for name, cell in measure_rate(system, server, rate, is_pipelined, options).items():
                    results[name, system].append(cell)
    print_table(options.systems, results)


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
