"""Samples a host's CPU time, packets and node metrics, and summarizes many hosts by role."""

import contextlib
import http.client
import json
import os
import re
import time
import urllib.request
from collections import Counter, defaultdict, deque
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_S = 2
RETAINED_SAMPLE_COUNT = 60
SLOWEST_GROUP_COUNT = 5
# Gauges. Every other value of a sample is a counter.
GAUGE_NAMES = {"time", "node_is_primary", "manager_in_flight_transactions", "sockets", "rss_mib"}
METRIC_PATTERN = re.compile(
    r"^snapshard_(node_is_primary|node_route_changes_total|replication_elections_total"
    r"|data_snapshot_misses_total|data_deadlock_probes_total"
    r"|manager_in_flight_transactions|replication_flush_seconds_(?:sum|count)"
    r"|data_(?:read|locking)_requests_total|coordinator_commits_total"
    r"|coordinator_stage_\w+_total\{kind=\"write\"\S+"
    r"|coordinator_(?:begin|commit|copy_wait)_seconds_(?:sum|count)) (\S+)$",
    re.MULTILINE,
)
GROUP_DELAY_PATTERN = re.compile(
    r'^snapshard_coordinator_group_delay_seconds_(sum|count)\{data_group="(\d+)"} (\S+)$',
    re.MULTILINE,
)
THREAD_NAME_PATTERN = re.compile("loop|relay|log-flush|write-back|scan")

Node = dict[str, Any]  # A table of `nodes` in cluster.toml, with the keys name and role added.
Sample = dict[str, float]


def read_host_counters() -> Sample:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    tick_rate = os.sysconf("SC_CLK_TCK")
    # proc(5): idle, iowait and steal are the fields 3, 4 and 7.
    sample = {"cpu": (sum(ticks[:3]) + sum(ticks[5:7])) / tick_rate, "steal": ticks[7] / tick_rate}
    sample |= {"idle": ticks[3] / tick_rate, "iowait": ticks[4] / tick_rate}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.replace(":", " ").split()
        sample[f"{interface}_packets"] = int(fields[1]) + int(fields[9])
        sample[f"{interface}_mb"] = (int(fields[0]) + int(fields[8])) / 1e6
    names, values = re.findall(r"Tcp: (.*)", Path("/proc/net/snmp").read_text())
    tcp_counts = dict(zip(names.split(), map(int, values.split()), strict=True))
    return sample | {"retransmits": tcp_counts["RetransSegs"], "sockets": tcp_counts["CurrEstab"]}


def read_node_counters(node: Node, group_delays: dict[tuple[str, str], float]) -> Sample:
    """Adds to `group_delays`, whose keys are a group and `sum` or `count`."""

    def fetch_text(path: str) -> str:
        url = f"http://{node['host']}:{node['metrics_port']}/{path}"
        with urllib.request.urlopen(url, timeout=1) as reply:
            return str(reply.read().decode())

    sample: Sample = defaultdict(float)
    metrics = fetch_text("metrics")
    for name, text in METRIC_PATTERN.findall(metrics):
        # The name and the labels' values, such as stage_seconds_write_all_lock.
        words = [re.sub(r"^coordinator_(stage_\w+)_total.*", r"\1", name)]
        sample["_".join(words + re.findall('"(.*?)"', name))] = float(text)
    for statistic, group, text in GROUP_DELAY_PATTERN.findall(metrics):
        group_delays[group, statistic] += float(text)
    process_directory = Path("/proc", str(json.loads(fetch_text("status"))["pid"]))
    page_count = int((process_directory / "statm").read_text().split()[1])
    sample["rss_mib"] = page_count * os.sysconf("SC_PAGESIZE") >> 20
    for stat_file in process_directory.glob("task/*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, _, fields = stat_file.read_text().partition("(")[2].rpartition(")")
            if match := THREAD_NAME_PATTERN.match(name):
                tick_count = sum(map(int, fields.split()[11:13]))
                sample[f"{match[0]}_cpu"] += tick_count / os.sysconf("SC_CLK_TCK")
    return sample


def list_slowest_groups(
    previous: dict[tuple[str, str], float], current: dict[tuple[str, str], float]
) -> dict[str, int]:
    """Returns the groups with the longest mean delays between two samples, in ms."""
    delays = {
        group: round(1000 * (current[group, "sum"] - previous.get((group, "sum"), 0)) / count)
        for (group, statistic), total in current.items()
        if statistic == "count" and (count := total - previous.get((group, statistic), 0)) > 0
    }
    return dict(Counter(delays).most_common(SLOWEST_GROUP_COUNT))


def record_samples(nodes: list[Node], output_file: Path) -> None:
    """Keeps a JSON line for each recent interval, except while one of `nodes` does not answer."""
    lines: deque[str] = deque(maxlen=RETAINED_SAMPLE_COUNT)
    previous_delays: dict[tuple[str, str], float] = {}
    while True:
        time.sleep(SAMPLE_INTERVAL_S)
        sample = Counter({"time": time.time(), **read_host_counters()})
        delays: dict[tuple[str, str], float] = defaultdict(float)
        with contextlib.suppress(OSError, http.client.HTTPException):
            for node in nodes:
                sample.update(read_node_counters(node, delays))
            record: dict[str, Any] = {name: round(value, 3) for name, value in sample.items()}
            record["slowest_groups"] = list_slowest_groups(previous_delays, delays)
            previous_delays = delays
            lines.append(json.dumps(record) + "\n")
            output_file.with_suffix(".tmp").write_text("".join(lines))
            output_file.with_suffix(".tmp").rename(output_file)


def compute_rates(first: Sample, last: Sample) -> Sample:
    """Returns counters per second, gauges as in `last`, and the means of histograms in ms."""
    duration = last["time"] - first["time"]
    rates = {
        name: value if name in GAUGE_NAMES else (value - first.get(name, 0)) / duration
        for name, value in last.items()
        if name not in ("time", "slowest_groups")
    }
    for name in [name for name in rates if name.endswith("_seconds_sum")]:
        prefix = name.removesuffix("_seconds_sum")
        rates[f"{prefix}_ms"] = 1000 * rates.pop(name) / (rates[f"{prefix}_seconds_count"] or 1)
    return rates


def summarize_hosts(
    hosts: list[tuple[str, list[Sample]]], start_time: float, end_time: float
) -> dict[str, dict[str, list[float]]]:
    """`hosts` has each host's role and samples. Returns the median, p90 and maximum by role."""
    values: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for role, all_samples in hosts:
        samples = [sample for sample in all_samples if start_time <= sample["time"] <= end_time]
        if len(samples) < 2:
            continue
        rates = compute_rates(samples[0], samples[-1])
        label = f"{role}-primary" if rates.pop("node_is_primary", 0) else role
        for name, rate in rates.items():
            values[label][name].append(rate)
    return {
        f"{len(columns['cpu'])} x {label}": {
            name: [
                round(sorted(column)[int(quantile * (len(column) - 1))], 2)
                for quantile in (0.5, 0.9, 1)
            ]
            for name, column in columns.items()
            if max(column) >= 0.01
        }
        for label, columns in sorted(values.items())
    }
