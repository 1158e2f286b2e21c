#!/usr/bin/python3
"""Measures how much heavy statements and misbehaving clients delay an open-loop wallet load.

Runs each scenario of interference_scenarios.py on one new local cluster under $TMPDIR, and prints
a table last. A scenario passes if the transfers' p99 is within its target, no wallet transaction
fails, no node exits and no term changes. Exits with 1 otherwise. A statement that is still running
at the end of its scenario ends with 57014.
"""

import argparse
import json
import re
import resource
import subprocess
import sys
import time
from dataclasses import dataclass

import psycopg

from interference_scenarios import SCENARIOS, ClientProcesses, Scenario
from local_cluster import LocalCluster, read_metrics
from options import add_integer_options
from wallet_cluster import add_wallet_options, start_loaded_cluster

TARGET_P99_MS = 50
LOGIN_TARGET_P99_MS = 200
CONNECT_TIME_S = 1.5  # For the wallet's clients, before its warm-up.
WARMUP_S = 1
TURN_BUCKET_PATTERN = re.compile(r'snapshard_node_turn_seconds_bucket\{le="(.+)"\}')
ROW_FORMAT = "{:<19}{:>8}{:>9}{:>7}{:>7}{:>8}{:>7}{:>10} {:<4} {}"
HEADER = "\n".join([
    f"{'':<19}{'transfer p99, ms':>17}{'longest turn <= ms':>22}",
    ROW_FORMAT.format("scenario", "all", "worst s", "coord", "data", "manager", "failed",
                      "failovers", "", "outcomes"),
])  # fmt: skip


@dataclass(frozen=True)
class NodeSample:
    role: str
    process_id: int
    metrics: dict[str, float]

    def get_identity(self) -> tuple[int, float | None]:
        return self.process_id, self.metrics.get("snapshard_replication_term")


def sample_nodes(cluster: LocalCluster) -> list[NodeSample]:
    return [
        NodeSample(node["role"], node["pid"], {} if node["state"] == "down" else read_metrics(node))
        for node in cluster.list_nodes()
    ]


def find_longest_turn_ms(before: NodeSample, after: NodeSample) -> float:
    """Returns the upper bound of the highest bucket that has grown, or 0 without the metric."""
    counts = {
        float(match[1]): count - before.metrics.get(name, 0)
        for name, count in after.metrics.items()
        if (match := TURN_BUCKET_PATTERN.fullmatch(name))
    }
    bounds = [bound for bound, count in counts.items() if count == max(counts.values())]
    return 1000 * min(bounds, default=0)


def run_scenario(cluster: LocalCluster, scenario: Scenario, rate: int) -> tuple[bool, str]:
    """Returns whether the scenario has passed, and its row of the table."""
    cluster.run_command("up")  # An earlier scenario may have stopped nodes.
    cluster.run_command("wait", "--all")
    with psycopg.connect(cluster.list_urls()[0], autocommit=True) as connection:
        connection.execute(scenario.setup)
    with ClientProcesses(scenario, cluster) as clients:
        clients.wait_until_ready()
        start_time = time.time() + CONNECT_TIME_S + WARMUP_S
        command = cluster.build_bench_command(
            "--json", "--quiet", "--rate", rate, "--report", "none", "--warmup", WARMUP_S,
            "--duration", scenario.duration_s, "--start-at", start_time - WARMUP_S,
        )  # fmt: skip
        with subprocess.Popen(command, stdout=subprocess.PIPE) as wallet:
            time.sleep(max(0, start_time - time.time()))
            samples_before = sample_nodes(cluster)
            outcomes = clients.run_until(start_time + scenario.duration_s)
            output = wallet.communicate()[0]
    samples = list(zip(samples_before, sample_nodes(cluster)))
    disturbed_count = sum(old.get_identity() != new.get_identity() for old, new in samples)
    turns_ms = [
        max(find_longest_turn_ms(old, new) for old, new in samples if old.role == role)
        for role in ("coordinator", "data", "manager")
    ]
    p99_ms = worst_p99_ms = failed_count = float("inf")
    if output:
        result = json.loads(output)
        p99_ms = result["types"]["transfer"]["latency_ms"]["p99"] or p99_ms
        worst_p99_ms = max(entry["transfer_p99_ms"] or 0 for entry in result["series"][WARMUP_S:])
        failed_count = result["failed"] + result["unsent"]
    target_ms = LOGIN_TARGET_P99_MS if scenario.name == "logins" else TARGET_P99_MS
    has_passed = p99_ms < target_ms and not (failed_count or disturbed_count or wallet.returncode)
    return has_passed, ROW_FORMAT.format(
        scenario.name, f"{p99_ms:.1f}", f"{worst_p99_ms:.1f}",
        *(f"{turn_ms:.0f}" if turn_ms else "-" for turn_ms in turns_ms),
        failed_count, disturbed_count, "pass" if has_passed else "FAIL",
        ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common()),
    )  # fmt: skip


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_wallet_options(parser, account_count=200_000, cache_size_mb=0)
    add_integer_options(parser, ("--rate", 3000, "of the wallet, in transactions per second"))
    parser.add_argument("--scenarios", nargs="+", choices=[entry.name for entry in SCENARIOS])
    options = parser.parse_args()
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    results = []
    with start_loaded_cluster(options) as cluster:
        for scenario in SCENARIOS:
            if options.scenarios is None or scenario.name in options.scenarios:
                results.append(run_scenario(cluster, scenario, options.rate))
                print(results[-1][1], file=sys.stderr, flush=True)
    passed_count = sum(has_passed for has_passed, _ in results)
    print(HEADER, *(row for _, row in results), sep="\n")
    print(f"{passed_count} of {len(results)} scenarios passed")
    return 0 if passed_count == len(results) else 1


if __name__ == "__main__":
    sys.exit(main())
