#!/usr/bin/python3
"""Times `add-group` on one group with an old ledger, beside the wallet and with evicted files.

Prints one line of JSON: the seconds of the ledger's index builds, and for each phase its seconds
and the median and the maximum of each second's transfer p99. Needs psql, and seven times the
store's size in --directory, which must not be a tmpfs.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from commands import BenchmarkError, run_sql
from larger_than_memory import EVICTION_INTERVAL_S, evict_table_files, repeat_in_background
from local_cluster import Json, LocalCluster, read_metrics
from options import add_integer_options
from wallet_cluster import add_wallet_options, start_loaded_cluster

BASELINE_S = 10
INDEXES = {
    "local": "CREATE INDEX ON ledger_entries (created_at)",
    "global": "CREATE UNIQUE INDEX ON ledger_entries (idempotency_key)",
}
INSERT_ROW_COUNT = 400_000


def move_other_members(cluster: LocalCluster, directory: Path) -> None:
    """Leaves only the first member of the source on the disk."""
    cluster.run_command("down")
    for name in ["data-0-1", "data-0-2", "data-1-0", "data-1-1", "data-1-2"]:
        path = cluster.directory / "data" / name
        path.mkdir(mode=0o700, exist_ok=True)
        path.symlink_to(shutil.move(path, directory))
    cluster.run_command("up")


def load_ledger(cluster: LocalCluster, options: argparse.Namespace) -> None:
    url = cluster.list_urls()[0]
    run_sql(url, "ALTER TABLE ledger_entries ADD idempotency_key uuid")
    run_sql(url, "ALTER TABLE ledger_entries ALTER idempotency_key SET DEFAULT gen_random_uuid()")
    for first_id in range(1, options.rows + 1, INSERT_ROW_COUNT):
        last_id = min(first_id + INSERT_ROW_COUNT - 1, options.rows)
        run_sql(
            url,
            "INSERT INTO ledger_entries (account_id, transfer_id, amount, created_at) "
            f"SELECT 1 + floor(random() * {options.accounts})::bigint, id, 0, "
            "timestamptz '2026-01-01Z' + id * interval '0.3 s' "
            f"FROM generate_series({first_id}::bigint, {last_id}) id",
        )


def time_statement(cluster: LocalCluster, statement: str) -> float:
    url = cluster.list_urls()[0]
    start_time = time.monotonic()
    run_sql(url, statement)
    return round(time.monotonic() - start_time, 2)


def read_latencies(output: IO[str]) -> list[tuple[float, float]]:
    """Returns the arrival time and the transfer p99 in ms of each progress line of the wallet."""
    matches = (re.search(r"transfer p99 +([\d.]+)", line) for line in output)
    return [(time.monotonic(), float(match[1])) for match in matches if match]


def add_group(cluster: LocalCluster) -> dict[str, float]:
    """Returns the time at which each phase has ended. The command reports once a second."""
    end_times = {"baseline": time.monotonic()}
    command = [str(cluster.binary), "cluster", "add-group", "--dir", str(cluster.directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout or []:
            if "copied" in line:
                end_times.setdefault("start", time.monotonic())
            elif "start" in end_times:
                end_times.setdefault("copy", time.monotonic())
    if process.returncode != 0:
        raise BenchmarkError(f"add-group exited with status {process.returncode}")
    return {**end_times, "purge": time.monotonic()}


def measure_phases(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    command = cluster.build_bench_command(
        "--accounts", options.accounts, "--rate", options.rate, "--report", "none",
        "--connections", 128, "--threads", 1, "--duration", 86400, "--output", os.devnull,
    )  # fmt: skip
    with ThreadPoolExecutor() as executor, subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as wallet:
        assert wallet.stdout is not None
        latencies = executor.submit(read_latencies, wallet.stdout)
        try:
            time.sleep(2 * BASELINE_S)
            end_times = add_group(cluster)
        finally:
            wallet.kill()
        samples = latencies.result()
    phases: Json = {}
    start_time = end_times["baseline"] - BASELINE_S
    for name, end_time in end_times.items():
        values = [value for arrival, value in samples if start_time < arrival <= end_time]
        phases[name] = {"s": round(end_time - start_time, 1)}
        if values:
            phases[name]["p99_ms"] = [round(statistics.median(values), 1), max(values)]
        start_time = end_time
    return phases


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_wallet_options(parser, account_count=625_000, cache_size_mb=128)
    add_integer_options(
        parser,
        ("--rows", 16_000_000, "of the ledger, at 120 bytes each with their index entries"),
        ("--rate", 940, "the wallet's transactions per second"),
    )
    parser.add_argument(
        "--one-member-on-disk",
        action="store_true",
        help="keep the other five in /dev/shm, as a model of one disk for each member",
    )
    parser.set_defaults(groups=1, coordinators=1, event_loops=2)
    options = parser.parse_args()

    with contextlib.ExitStack() as stack:
        memory_directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        cluster = stack.enter_context(start_loaded_cluster(options))
        if options.one_member_on_disk:
            move_other_members(cluster, Path(memory_directory))
        load_ledger(cluster, options)
        nodes = [node for node in cluster.list_nodes() if node["role"] == "data"]
        with repeat_in_background(lambda: evict_table_files(nodes), EVICTION_INTERVAL_S):
            build_times = {name: time_statement(cluster, text) for name, text in INDEXES.items()}
            store_size = read_metrics(nodes[0])["snapshard_store_table_file_bytes"]
            primary_name = next(node["name"] for node in nodes if node["state"] == "primary")
            phases = measure_phases(cluster, options)
        result = {"store_gb": round(store_size / 1e9, 2), "primary": primary_name}
        print(json.dumps({**result, "index_build_s": build_times, **phases}), flush=True)
        command = cluster.build_bench_command("--duration", 0, "--quiet")
        verification = subprocess.run(command, check=False, stdout=subprocess.DEVNULL)
    return verification.returncode


if __name__ == "__main__":
    sys.exit(main())
