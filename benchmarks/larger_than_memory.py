#!/usr/bin/python3
"""Runs the wallet on a new local cluster whose data is much larger than its caches.

The rounds alternate between table files in the kernel's page cache and table files on the disk. For
the latter, a thread keeps evicting them with posix_fadvise(), so --directory must not be a tmpfs.
Each run prints one line of JSON. Needs only Python and the snapshard executable.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from local_cluster import Json, LocalCluster
from processes import measure_resident_mib
from wallet_cluster import add_wallet_options, start_loaded_cluster

WARMUP_S = 5
EVICTION_INTERVAL_S = 0.1
SAMPLE_INTERVAL_S = 0.01


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], None], interval_s: float) -> Iterator[None]:
    stop = threading.Event()

    def repeat_action() -> None:
        while not stop.wait(interval_s):
            action()

    thread = threading.Thread(target=repeat_action)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def list_table_files(nodes: list[Json]) -> Iterator[Path]:
    for node in nodes:
        yield from Path(node["data_dir"], "store", "current").glob("*.sst")


def evict_table_files(nodes: list[Json]) -> None:
    for path in list_table_files(nodes):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def count_read_bytes(nodes: list[Json]) -> int:
    """Returns the bytes that the nodes have read from block devices."""
    texts = [Path(f"/proc/{node['pid']}/io").read_text() for node in nodes]
    return sum(int(text.partition("read_bytes:")[2].split()[0]) for text in texts)


class DiskWaitSampler:
    """Samples how many of the nodes' event loops and read workers are in a disk wait (state D)."""

    def __init__(self, nodes: list[Json]) -> None:
        self.sample_count = 0
        self.wait_counts = Counter({"loop": 0, "read": 0})
        self.stat_files = [
            (name, thread / "stat")
            for node in nodes
            for thread in Path(f"/proc/{node['pid']}/task").iterdir()
            if (name := (thread / "comm").read_text()[:4]) in self.wait_counts
        ]

    def take_sample(self) -> None:
        self.sample_count += 1
        for name, path in self.stat_files:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self.wait_counts[name] += path.read_text().rpartition(") ")[2][0] == "D"

    def get_mean_counts(self) -> dict[str, float]:
        counts = self.wait_counts.items()
        return {name: round(count / max(1, self.sample_count), 3) for name, count in counts}


def run_round(cluster: LocalCluster, options: argparse.Namespace, evicts: bool) -> Json:
    """Checks each response and report. The stored data is verified after the last round."""
    data_nodes = [node for node in cluster.list_nodes() if node["role"] == "data"]
    primaries = [node for node in data_nodes if node["state"] == "primary"]
    command = cluster.build_bench_command(
        "--json", "--quiet", "--accounts", options.accounts, "--connections", options.connections,
        "--warmup", WARMUP_S, "--duration", options.duration, "--report", options.report,
        "--output", os.devnull,
        *(["--rate", options.rate] if options.rate else []),
    )  # fmt: skip
    sampler = DiskWaitSampler(primaries)
    start_byte_count = count_read_bytes(primaries)
    with contextlib.ExitStack() as stack:
        stack.enter_context(repeat_in_background(sampler.take_sample, SAMPLE_INTERVAL_S))
        if evicts:
            stack.enter_context(
                repeat_in_background(lambda: evict_table_files(data_nodes), EVICTION_INTERVAL_S)
            )
        result = json.loads(subprocess.check_output(command))
    commit_count = sum(second["tps"] for second in result["series"])
    return {
        "files": "on disk" if evicts else "in page cache",
        "tps": round(result["tps"]),
        "failed": result["failed"] + result["unsent"],
        "transfer_ms": result["types"]["transfer"]["latency_ms"],
        "reports": result["reports"],
        "disk_bytes_per_commit": (count_read_bytes(primaries) - start_byte_count) // commit_count,
        "threads_in_disk_wait": sampler.get_mean_counts(),
        "max_rss_mb": max(measure_resident_mib([node["pid"]]) for node in data_nodes),
    }


def load_table_files(cluster: LocalCluster) -> None:
    for path in list_table_files(cluster.list_nodes()):
        with contextlib.suppress(FileNotFoundError):
            path.read_bytes()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_wallet_options(parser, account_count=40_000_000, cache_size_mb=32)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration", type=int, default=20, help="seconds of each run")
    parser.add_argument("--connections", type=int, default=256)
    parser.add_argument("--rate", type=int, help="transactions per second; default: closed loop")
    parser.add_argument("--report", choices=["repeat", "none"], default="repeat")
    options = parser.parse_args()

    with start_loaded_cluster(options) as cluster:
        for _ in range(options.rounds):
            load_table_files(cluster)
            for evicts in (False, True):
                print(json.dumps(run_round(cluster, options, evicts)), flush=True)
        command = cluster.build_bench_command("--duration", 0, "--quiet")
        return subprocess.run(command, check=False, stdout=sys.stderr).returncode


if __name__ == "__main__":
    sys.exit(main())
