#!/usr/bin/python3
"""Runs the wallet at its peak without and with a continuous backup to a directory, in alternation.
Prints the throughput, the CPU time, the archive's lag and size, and the speed of a restore."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

from commands import run_command
from local_cluster import Json, LocalCluster, read_metrics
from processes import measure_cpu_seconds
from wallet_cluster import add_wallet_options, start_loaded_cluster


def measure_archive_cpu_seconds(nodes: list[Json]) -> float:
    threads = [thread for node in nodes for thread in Path(f"/proc/{node['pid']}/task").iterdir()]
    return sum(
        int((thread / "schedstat").read_text().split()[0]) / 1e9
        for thread in threads
        if (thread / "comm").read_text().startswith("archive")
    )


def run_load(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    nodes = cluster.list_nodes()
    primaries = [node for node in nodes if node["state"] == "primary"]
    servers = {"servers": [node["pid"] for node in nodes]}
    arguments = ["--pipeline", "--warmup", 0, "--duration", options.duration, "--json", "--quiet"]
    command = cluster.build_bench_command(
        *arguments, "--connections", options.connections, sslmode="disable"
    )
    server_seconds = -measure_cpu_seconds(servers)["servers"]
    archive_seconds = -measure_archive_cpu_seconds(nodes)
    lags: list[float] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        while load.poll() is None:
            lags += (read_metrics(node)["snapshard_archive_lag_seconds"] for node in primaries)
            time.sleep(0.13)
        result = json.loads(load.communicate()[0])
    server_seconds += measure_cpu_seconds(servers)["servers"]
    archive_seconds += measure_archive_cpu_seconds(nodes)
    return {
        "verdict": result["verdict"],
        "tps": round(result["tps"]),
        "server_us": round(1e6 * server_seconds / result["tps"] / options.duration, 1),
        "archive_threads_percent": round(100 * archive_seconds / server_seconds, 2),
        "max_lag_s": round(max(lags), 2),
    }


def measure_restore_seconds(source: LocalCluster, archive: Path, port: int) -> float:
    """Returns the time until the new cluster serves, and checks its rows."""
    cluster = LocalCluster(source.binary, source.directory.with_name("restored"))
    start_time = time.monotonic()
    arguments = ["--dir", cluster.directory, "--port", port, "--latest"]
    run_command(cluster.binary, "archive", "restore", archive, *arguments)
    try:
        cluster.run_command("up")
        seconds = time.monotonic() - start_time
        run_command(*cluster.build_bench_command("--duration", 0, sslmode="disable"))
        cluster.run_command("verify")
    finally:
        cluster.run_command("down")
    return seconds


def run_round(options: argparse.Namespace, is_archived: bool) -> Json:
    with start_loaded_cluster(options) as cluster:
        if not is_archived:
            cluster.set_cache_size(options.cache_mb)  # Both variants start with cold caches.
            return run_load(cluster, options)
        archive = cluster.directory / "archive"
        archive.mkdir()
        cluster.restart_with_setting("archive_location", str(archive))
        while not list(archive.glob("*/manager/base/*")):
            time.sleep(0.1)
        figures = run_load(cluster, options)
        cluster.run_command("down")
        log_size = sum(path.stat().st_size for path in archive.glob("*/*/log/*"))
        restore_seconds = measure_restore_seconds(cluster, archive, options.port)
        return figures | {
            "bytes_per_transaction": round(log_size / figures["tps"] / options.duration),
            "restore_speedup": round(options.duration / restore_seconds, 1),
        }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_wallet_options(parser, account_count=1_000_000, cache_size_mb=256)
    parser.add_argument("--duration", type=int, default=60, help="seconds")
    parser.add_argument("--connections", type=int, default=256)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    for is_archived in [False, True] * options.rounds:
        figures = run_round(options, is_archived)
        print(f"archive={is_archived}", *(f"{k}={v}" for k, v in figures.items()), flush=True)
        if figures["verdict"] != "pass":
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
