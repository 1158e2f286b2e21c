#!/usr/bin/python3
"""Prints one JSON line per second with this machine's counters and its nodes' metrics.

The lines explain a latency spike afterwards: CPU steal, scheduling stalls, retransmissions, the
busiest threads, and the time that transactions spent in each stage."""

import argparse
import contextlib
import json
import re
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROBE_INTERVAL_S = 0.01
BUSIEST_NAME_COUNT = 8


def read_host_counters() -> Counter[str]:
    """Returns CPU times in clock ticks, and TCP segment counts."""
    cpu_times = Path("/proc/stat").read_text().split()[1:]
    counters = Counter(dict(zip(CPU_FIELDS, map(int, cpu_times), strict=False)))
    names, values = re.findall("^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    for name, value in zip(names.split(), values.split(), strict=True):
        if name.endswith("Segs"):
            counters[name] = int(value)
    return counters


def read_thread_times() -> Counter[tuple[str, str]]:
    """Returns the clock ticks of each thread, by its name without a number, and its ID."""
    ticks: Counter[tuple[str, str]] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            for thread in (process / "task").iterdir():
                name, fields = (thread / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                key = re.sub(r"/.*|-\d+$", "", name), thread.name
                ticks[key] = sum(map(int, fields.split()[11:13]))
    return ticks


def read_metrics(address: str, pattern: str) -> dict[str, float]:
    """Returns the samples whose name matches `pattern`, or none if the node does not answer."""
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=0.2) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples if re.search(pattern, name)}


def measure_longest_stall_ms(end_time: float) -> int:
    """Sleeps until `end_time` in short intervals, and returns the longest wake-up delay."""
    longest_s = 0.0
    while (start_time := time.time()) < end_time:
        time.sleep(PROBE_INTERVAL_S)
        longest_s = max(longest_s, time.time() - start_time - PROBE_INTERVAL_S)
    return round(longest_s * 1000)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", nargs="*", help="host:metrics_port of each node to sample")
    parser.add_argument("--metrics", default="_stage_|longest_turn|is_primary", help="a pattern")
    arguments = parser.parse_args()
    counters, thread_times = read_host_counters(), read_thread_times()
    while True:
        second = int(time.time())
        stall_ms = measure_longest_stall_ms(second + 1)
        previous_counters, counters = counters, read_host_counters()
        previous_thread_times, thread_times = thread_times, read_thread_times()
        ticks_by_name: Counter[str] = Counter()
        for (name, _), ticks in (thread_times - previous_thread_times).items():
            ticks_by_name[name] += ticks
        sample = {
            "time": second,
            "stall_ms": stall_ms,
            **(counters - previous_counters),
            "threads": dict(ticks_by_name.most_common(BUSIEST_NAME_COUNT)),
            "nodes": [read_metrics(address, arguments.metrics) for address in arguments.addresses],
        }
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
