#!/usr/bin/python3
"""Runs the wallet at a fixed rate on a new local cluster while one report's snapshot is held.

Checks that latency, throughput and memory stay level, and that the old row versions are reclaimed
after the snapshot's release. Needs only Python and the snapshard executable. Prints one JSON sample
per line to standard error and a summary to standard output. Exits with 1 if a check fails.
"""

import argparse
import contextlib
import json
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import TextIO

from local_cluster import Json, LocalCluster, read_metrics
from processes import measure_resident_mib
from wallet_cluster import add_wallet_options, start_loaded_cluster

WARMUP_S = 10
MAX_WINDOW_S = 300
MAX_DRIFT = 0.2  # Of tps and p99, between the first and the last window.
MAX_MEMORY_GROWTH = 0.1  # Between the middle and the end of the run; caches fill before that.
RECLAMATION_TIMEOUT_S = 120
PROGRESS_PATTERN = re.compile(r"(\d+) tps .* transfer p99 +([\d.]+) ms")


def get_directory_size_mb(directory: Path) -> int:
    size = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_blocks * 512
    return size >> 20


def get_metric(node: Json, name: str) -> float:
    samples = read_metrics(node).items()
    return sum(value for key, value in samples if key.startswith(f"snapshard_{name}"))


def take_sample(cluster: LocalCluster, start_time: float) -> Json:
    nodes = [node for node in cluster.list_nodes() if node["state"] != "down"]
    data_nodes = [node for node in nodes if node["role"] == "data"]
    sizes_mb = {node["name"]: measure_resident_mib([node["pid"]]) for node in nodes}
    while True:
        # The log and the store remove directories while they are listed.
        with contextlib.suppress(FileNotFoundError):
            disk_mb = get_directory_size_mb(cluster.directory)
            break
    return {
        "second": round(time.monotonic() - start_time),
        "old_versions": sum(int(get_metric(node, "data_retained_versions")) for node in data_nodes),
        "disk_mb": disk_mb,
        "total_rss_mb": sum(sizes_mb.values()),
        "primaries": [node["name"] for node in nodes if node["state"] == "primary"],
        "rss_mb": sizes_mb,
    }


def summarize_seconds(seconds: list[Json]) -> Json:
    """The load generator gives one p99 per second, so a window has their median, mean and max."""
    latencies_ms = [second["transfer_p99_ms"] or 0 for second in seconds]
    return {
        "tps": round(statistics.mean(second["tps"] for second in seconds)),
        "median_p99_ms": round(statistics.median(latencies_ms), 2),
        "mean_p99_ms": round(statistics.mean(latencies_ms), 2),
        "max_p99_ms": max(latencies_ms),
    }


def read_progress(stream: TextIO, seconds: list[Json]) -> None:
    for line in stream:
        if match := PROGRESS_PATTERN.search(line):
            seconds.append({"tps": int(match[1]), "transfer_p99_ms": float(match[2])})
        if not match or "FAILED" in line:
            sys.stderr.write(line)


def run_load(cluster: LocalCluster, options: argparse.Namespace) -> tuple[Json, list[Json]]:
    """Returns the load generator's result, and the samples taken while the load ran."""
    command = cluster.build_bench_command(
        "--json", "--rate", options.rate, "--connections", options.connections, "--threads", 2,
        "--warmup", WARMUP_S, "--duration", options.duration,
        "--report", "none" if options.control else "held",
        "--report-interval", options.report_interval,
    )  # fmt: skip
    seconds: list[Json] = []
    samples = []
    with tempfile.TemporaryFile("w+") as output:
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            reader = threading.Thread(target=read_progress, args=(process.stderr, seconds))
            reader.start()
            start_time = time.monotonic() + WARMUP_S
            interval_s = options.sample_interval
            for second in range(interval_s, options.duration + 1, interval_s):
                reader.join(max(0, start_time + second - 1 - time.monotonic()))
                if not reader.is_alive():
                    break
                recent = summarize_seconds(seconds[-interval_s:]) if seconds else {}
                samples.append(recent | take_sample(cluster, start_time))
                print(json.dumps(samples[-1]), file=sys.stderr, flush=True)
            reader.join()
        output.seek(0)
        return json.load(output), samples


def wait_for_reclamation(cluster: LocalCluster) -> list[Json]:
    start_time = time.monotonic()
    samples = [take_sample(cluster, start_time)]
    while samples[-1]["old_versions"] > 0 and samples[-1]["second"] < RECLAMATION_TIMEOUT_S:
        time.sleep(2)
        samples.append(take_sample(cluster, start_time))
    return samples


def evaluate_checks(bench: Json, samples: list[Json], final_sample: Json) -> Json:
    seconds = [second for second in bench["series"] if second["phase"] == "measured"]
    window_s = min(MAX_WINDOW_S, len(seconds) // 3)
    first, last = summarize_seconds(seconds[:window_s]), summarize_seconds(seconds[-window_s:])
    checks = {"answers": (bench["verdict"] == "pass", f"verdict {bench['verdict']}")}
    checks["rate"] = (
        bench["failed"] + bench["unsent"] == 0,
        f"{bench['tps']:.0f} tps, {bench['failed']} failed, {bench['unsent']} unsent",
    )
    for name in ("tps", "median_p99_ms", "mean_p99_ms"):
        drift = last[name] / first[name] - 1
        checks[name] = (
            (-drift if name == "tps" else drift) <= MAX_DRIFT,
            f"{first[name]} in the first {window_s} s, {last[name]} in the last ({drift:+.0%})",
        )
    middle_mb, end_mb = samples[len(samples) // 2]["total_rss_mb"], samples[-1]["total_rss_mb"]
    checks["memory"] = (
        end_mb <= middle_mb * (1 + MAX_MEMORY_GROWTH),
        f"{samples[0]['total_rss_mb']} MiB at first, {middle_mb} halfway, {end_mb} at the end",
    )
    checks["reclamation"] = (
        final_sample["old_versions"] == 0,
        f"{samples[-1]['old_versions']} old versions and {samples[-1]['disk_mb']} MiB of disk, then"
        f" {final_sample['old_versions']} and {final_sample['disk_mb']} MiB"
        f" {final_sample['second']} s after the verification",
    )
    return {name: {"passed": passed, "detail": detail} for name, (passed, detail) in checks.items()}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_wallet_options(parser, account_count=4_000_000, cache_size_mb=128)
    parser.add_argument("--duration", type=int, default=3600, help="seconds")
    parser.add_argument("--rate", type=int, default=10_000, help="transactions per second")
    parser.add_argument("--connections", type=int, default=256)
    parser.add_argument("--report-interval", type=int, default=10, help="seconds between scans")
    parser.add_argument("--sample-interval", type=int, default=60, help="seconds")
    parser.add_argument("--control", action="store_true", help="run without the report")
    parser.add_argument("--output", type=Path, default=Path("long_report.json"))
    options = parser.parse_args()
    if options.duration < 3 * options.sample_interval:
        parser.error("--duration must be at least 3 times --sample-interval")

    with start_loaded_cluster(options) as cluster:
        bench, samples = run_load(cluster, options)
        reclamation = wait_for_reclamation(cluster)
    checks = evaluate_checks(bench, samples, reclamation[-1])
    result = {"checks": checks, "samples": samples, "reclamation": reclamation, "bench": bench}
    options.output.write_text(json.dumps(result))
    print(f"whole run: transfer latency {bench['types']['transfer']['latency_ms']}")
    print(f"reports: {bench['reports']}")
    for name, check in checks.items():
        print(f"{'pass' if check['passed'] else 'FAIL'}  {name}: {check['detail']}")
    return 0 if all(check["passed"] for check in checks.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
