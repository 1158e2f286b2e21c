#!/usr/bin/python3
"""Runs `snapshard bench wallet` on several executables in alternation, and prints what a
transaction costs: CPU time by role, and the packets and bytes on the coordinators' links."""

import argparse
import json
import re
import shlex
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

from commands import run_command
from local_cluster import Json, start_cluster
from processes import measure_cpu_seconds


def count_link_traffic(nodes: list[Json]) -> Counter[str]:
    """Returns the coordinators' TCP segments and bytes in both directions, by the peer's role."""
    roles = {node["link_address"]: node["role"] for node in nodes if node["role"] != "coordinator"}
    process_ids = {str(node["pid"]) for node in nodes if node["role"] == "coordinator"}
    ports = [int(address.rsplit(":", 1)[1]) for address in roles]
    port_filter = f"dport >= :{min(ports)} and dport <= :{max(ports)}"
    totals: Counter[str] = Counter()
    for line in run_command("ss", "-tinpHO", port_filter).splitlines():
        fields = dict(re.findall(r"(\w+)[:=](\d+)", line))
        role = roles.get(line.split()[4])
        if role is not None and fields.get("pid") in process_ids:
            for name in ("segs_out", "segs_in"):
                totals[f"{role}_packets"] += int(fields.get(name, 0))
            for name in ("bytes_sent", "bytes_received"):
                totals[f"{role}_bytes"] += int(fields.get(name, 0))
    return totals


def measure_rates(nodes: list[Json], duration_s: float) -> dict[str, float]:
    """Returns microseconds of CPU, packets and bytes per second."""
    process_ids = defaultdict(list)
    for node in nodes:
        process_ids[f"{node['role']}_us"].append(node["pid"])
        if (node["role"], node["state"]) == ("manager", "primary"):
            process_ids["manager_primary_us"].append(node["pid"])

    def take_sample() -> tuple[dict[str, float], float]:
        cpu_us = {role: 1e6 * value for role, value in measure_cpu_seconds(process_ids).items()}
        sample_time = time.monotonic()
        return {**cpu_us, **count_link_traffic(nodes)}, sample_time

    end_time = time.monotonic() + duration_s
    first, first_time = take_sample()
    time.sleep(max(0, end_time - time.monotonic()))
    last, last_time = take_sample()
    names = sorted(first.keys() & last.keys())  # An overloaded cluster may have lost its links.
    return {name: (last[name] - first[name]) / (last_time - first_time) for name in names}


def run_load(wallet: list[str], nodes: list[Json], options: argparse.Namespace) -> bool:
    """Prints one line of results, and returns whether the verdict is `pass`."""
    start_time = int(time.time()) + options.connect_time
    timing = ["--start-at", start_time, "--warmup", options.warmup, "--duration", options.duration]
    with subprocess.Popen([*wallet, "--json", *map(str, timing)], stdout=subprocess.PIPE) as load:
        time.sleep(start_time + options.warmup - time.time())
        rates = measure_rates(nodes, options.duration - 0.5)
        result = json.loads(load.communicate()[0])
    tps = max(result["tps"], 1)
    figures = {name: result[name] for name in ("tps", "failed", "unsent")}
    figures["in_flight"] = result["in_flight"]["median"]
    latencies = {name: values["latency_ms"] for name, values in result["types"].items()}
    figures["balance_p50_ms"] = latencies["balance"]["p50"] or 0
    for quantile in ("p50", "p99"):
        figures[f"transfer_{quantile}_ms"] = latencies["transfer"][quantile] or 0
    figures["server_us"] = sum(rates[f"{role}_us"] for role in {n["role"] for n in nodes}) / tps
    figures.update((name, rate / tps) for name, rate in rates.items())
    print(result["verdict"], *(f"{name}={round(value, 2):g}" for name, value in figures.items()))
    return bool(result["verdict"] == "pass")


def run_version(version: str, options: argparse.Namespace) -> bool:
    binary, *cluster_options = shlex.split(version)
    with start_cluster(Path(binary), *cluster_options, *shlex.split(options.cluster)) as cluster:
        cluster.load_wallet(options.accounts, options.client)
        wallet = cluster.build_bench_command("--quiet", sslmode="disable", client=options.client)
        nodes = cluster.list_nodes()
        verdicts = []
        for load in options.load:
            print(f"{version} | {load} |", end=" ")
            verdicts.append(run_load([*wallet, *shlex.split(load)], nodes, options))
            sys.stdout.flush()
        return all(verdicts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("versions", nargs="+", help="an executable and its `cluster up` options")
    parser.add_argument("--cluster", default="", help="`cluster up` options of all versions")
    parser.add_argument("--load", action="append", required=True, help="`bench wallet` options")
    parser.add_argument("--client", type=Path, help="the load generator; default: the version")
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--connect-time", type=int, default=2, help="seconds before each load")
    parser.add_argument("--warmup", type=int, default=1, help="seconds")
    parser.add_argument("--duration", type=int, default=4, help="seconds")
    options = parser.parse_args()
    verdicts = [run_version(version, options) for version in options.versions * options.rounds]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
