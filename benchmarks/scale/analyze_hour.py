#!/usr/bin/python3
"""Prints a CSV row for each minute of a result of hour_run.py, for plot_figures.py."""

import argparse
import csv
import gzip
import json
import re
import statistics
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

HANDOVER_PATTERN = re.compile(r"^time=(\S+) .* hands over term ", re.MULTILINE)

Json = dict[str, Any]


def summarize_samples(hosts: list[list[Json]], start_time: float) -> Json:
    """Summarizes the minute from `start_time`. `hosts` has each host's samples."""

    def find_samples(unix_time: float) -> list[Json]:
        return [min(host, key=lambda item: abs(int(item["time"]) - unix_time)) for host in hosts]

    first_samples, last_samples = find_samples(start_time), find_samples(start_time + 60)
    stolen_cores = [
        (last["steal"] - first["steal"]) / (last["time"] - first["time"])
        for first, last in zip(first_samples, last_samples, strict=True)
    ]
    row = {"stolen_cores": round(sum(stolen_cores), 1)}
    row["max_stolen_cores"] = round(max(stolen_cores), 1)
    nodes = {name: node for sample in last_samples for name, node in sample["nodes"].items()}
    row["write_stalls"] = sum(node.get("store_write_stalls_total", 0) for node in nodes.values())
    sizes_by_role = defaultdict(list)
    for name, node in nodes.items():
        role = name.partition("-")[0]
        if role == "data":
            role = "primary" if node["node_is_primary"] else "standby"
        sizes_by_role[role].append(node["rss_mib"])
    for role, sizes_mib in sorted(sizes_by_role.items()):
        row[f"{role}_median_mib"] = round(statistics.median(sizes_mib))
        row[f"{role}_max_mib"] = max(sizes_mib)
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --output-dir of hour_run.py")
    directory = parser.parse_args().directory
    result = json.loads((directory / "merged.json").read_text())
    files = json.loads(gzip.decompress((directory / "logs.json.gz").read_bytes()))
    start_time = result["settings"]["start_time_ms"] / 1000 + result["settings"]["warmup_s"]
    hosts = [
        [json.loads(line) for line in text.split("\n")[:-1]]
        for name, text in files.items()
        if name.endswith(".samples")
    ]
    handover_counts = Counter(
        (datetime.fromisoformat(timestamp).timestamp() - start_time) // 60
        for text in files.values()
        for timestamp in HANDOVER_PATTERN.findall(text)
    )
    rows = [
        {
            "minute": index + 1,
            "transfer_p50_ms": round(minute["transfer_latency_ms"]["p50"]),
            "transfer_p99_ms": round(minute["transfer_latency_ms"]["p99"]),
            "five_minute_p99_ms": round(minute["five_minute_transfer_latency_ms"]["p99"]),
            "handovers": handover_counts[index],
            **summarize_samples(hosts, start_time + 60 * index),
        }
        for index, minute in enumerate(result["minutes"])
    ]
    writer = csv.DictWriter(sys.stdout, list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


if __name__ == "__main__":
    main()
