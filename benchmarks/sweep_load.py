#!/usr/bin/python3
"""Offers a series of open-loop rates to a local cluster, and prints one CSV row for each run.

plot_figures.py draws the output. Each round starts a new cluster under $TMPDIR. Unknown options go
to `snapshard bench wallet`. The exit status is 1 after a failed check or another error.
"""

import argparse
import csv
import json
import re
import signal
import sys
from pathlib import Path

from compare_with_postgres import DEFAULT_BINARY, parse_positive_integer
from servers import BenchmarkError, Server, run_command, start_snapshard

CLIENT_OPTIONS: dict[str, list[str]] = {"interactive": [], "pipelined": ["--pipeline"]}
COLUMNS = [
    "series", "offered_tps", "committed_tps", "transfer_p50_ms", "transfer_p99_ms",
    "conflict_percent", "failed", "unsent", "coordinator_mib", "other_nodes_mib",
]  # fmt: skip


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        allow_abbrev=False,
    )
    parser.add_argument(
        "--rates", type=parse_positive_integer, nargs="+", required=True, help="transactions/s"
    )
    parser.add_argument(
        "--clients", choices=CLIENT_OPTIONS, nargs="+", default=list(CLIENT_OPTIONS), help="series"
    )
    for name, default, description in [
        ("--rounds", 1, "runs of each rate"),
        ("--accounts", 4_000_000, "number of accounts"),
        ("--connections", 4000, "client connections"),
        ("--groups", 4, "data groups"),
        ("--coordinators", 2, "coordinators"),
        ("--event-loops", None, "event loops per coordinator"),
        ("--port", 25432, "first of the loopback ports to use"),
    ]:
        parser.add_argument(name, type=parse_positive_integer, default=default, help=description)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="snapshard executable")
    return parser.parse_known_args()


def measure_resident_mib(process_ids: list[int]) -> int:
    statuses = "".join(Path(f"/proc/{pid}/status").read_text() for pid in process_ids)
    return sum(map(int, re.findall(r"VmRSS:\s*(\d+) kB", statuses))) // 1024


def measure_rate(command: list[object], server: Server, rate: int) -> list[object]:
    """Returns the values of COLUMNS after `series`. Memory is measured after the run."""
    result = json.loads(run_command(*command, "--rate", rate, "--json"))
    for warning in result["warnings"]:
        print(f"WARNING at {rate}/s: {warning}", file=sys.stderr)
    latency_ms = result["types"]["transfer"]["latency_ms"]
    mib_by_role = {
        role: measure_resident_mib(process_ids)
        for role, process_ids in server.process_ids_by_role.items()
    }
    coordinator_mib = mib_by_role.pop("coordinator")
    return [
        rate, round(result["tps"]), latency_ms["p50"], latency_ms["p99"],
        round(100 * result["conflict_rate"], 2), result["failed"], result["unsent"],
        coordinator_mib, sum(mib_by_role.values()),
    ]  # fmt: skip


def main() -> None:
    arguments, wallet_options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster.
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(COLUMNS)
    for series in arguments.clients * arguments.rounds:
        with start_snapshard(
            arguments.binary,
            arguments.port,
            arguments.groups,
            arguments.coordinators,
            arguments.event_loops,
        ) as server:
            urls = " ".join(url.partition("?")[0] + "?sslmode=disable" for url in server.urls)
            command = [arguments.binary, "bench", "wallet", "--url", urls, "--quiet"]
            command += ["--accounts", arguments.accounts]
            run_command(*command, "--load", "--duration", 0)
            command += ["--connections", arguments.connections]
            command += CLIENT_OPTIONS[series] + wallet_options
            for rate in arguments.rates:
                writer.writerow([series, *measure_rate(command, server, rate)])
                sys.stdout.flush()


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
