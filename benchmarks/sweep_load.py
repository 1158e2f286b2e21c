#!/usr/bin/python3
"""Offers a series of open-loop rates to a local cluster, and prints one CSV row for each run.

plot_figures.py draws the output. Each round starts a new cluster under $TMPDIR. Unknown options go
to `snapshard bench wallet`. The exit status is 1 after a failed check or another error.
"""

import argparse
import csv
import json
import sys

from commands import BenchmarkError, run_command
from local_cluster import LocalCluster, start_cluster
from options import (
    add_cluster_options,
    add_integer_options,
    list_cluster_options,
    parse_positive_integer,
)
from processes import measure_resident_mib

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
    add_integer_options(
        parser,
        ("--rounds", 1, "runs of each rate"),
        ("--accounts", 4_000_000, "number of accounts"),
        ("--connections", 4000, "client connections"),
    )
    add_cluster_options(parser)
    return parser.parse_known_args()


def measure_rate(command: list[str], cluster: LocalCluster, rate: int) -> list[object]:
    """Returns the values of COLUMNS after `series`. Memory is measured after the run."""
    result = json.loads(run_command(*command, "--rate", rate, "--json"))
    for warning in result["warnings"]:
        print(f"WARNING at {rate}/s: {warning}", file=sys.stderr)
    latency_ms = result["types"]["transfer"]["latency_ms"]
    nodes = cluster.list_nodes()
    coordinator_mib = measure_resident_mib(n["pid"] for n in nodes if n["role"] == "coordinator")
    other_nodes_mib = measure_resident_mib(n["pid"] for n in nodes if n["role"] != "coordinator")
    return [
        rate, round(result["tps"]), latency_ms["p50"], latency_ms["p99"],
        round(100 * result["conflict_rate"], 2), result["failed"], result["unsent"],
        coordinator_mib, other_nodes_mib,
    ]  # fmt: skip


def main() -> None:
    arguments, wallet_options = parse_arguments()
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(COLUMNS)
    for series in arguments.clients * arguments.rounds:
        with start_cluster(arguments.binary, *list_cluster_options(arguments)) as cluster:
            cluster.load_wallet(arguments.accounts)
            command = cluster.build_bench_command(
                "--quiet", "--accounts", arguments.accounts, "--connections", arguments.connections,
                *CLIENT_OPTIONS[series], *wallet_options, sslmode="disable",
            )  # fmt: skip
            for rate in arguments.rates:
                writer.writerow([series, *measure_rate(command, cluster, rate)])
                sys.stdout.flush()


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
