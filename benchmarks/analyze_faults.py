#!/usr/bin/python3
"""Prints the effect of each fault on a run of `snapshard bench wallet`, as a Markdown table.

A fault's window lasts from its start until 5 s after its end. The slowest transaction in it is an
upper bound of the outage, because the load is an open loop. The p99 is that of transfers. Its
baseline is the median of the seconds before the fault, and it has recovered at the start of the
first 3 s within 1.5 times the baseline that follow the window's worst second."""

import argparse
import csv
import json
import statistics
from pathlib import Path
from typing import Any

MARGIN_S = 5
STABLE_S = 3
RECOVERY_FACTOR = 1.5
COUNT_KEYS = ("over_1_s", "over_2_s", "failed")
HEADER = (
    "Fault", "p99 before, ms", "Median p99 during, ms", "Worst p99, ms", "p99 recovered after, s",
    "Slowest, ms", "Over 1 s", "Over 2 s", "Failed",
)  # fmt: skip

Sample = dict[str, Any]


def list_p99s(samples: list[Sample]) -> list[float]:
    """A second in which no transfer ended has an infinite p99."""
    return [sample["transfer_p99_ms"] or float("inf") for sample in samples]


def find_recovery_index(p99s: list[float], limit_ms: float) -> int | None:
    if max(p99s) <= limit_ms:
        return 0
    for index in range(p99s.index(max(p99s)), len(p99s) - STABLE_S + 1):
        if max(p99s[index : index + STABLE_S]) <= limit_ms:
            return index
    return None


def summarize_fault(
    series: list[Sample], start_s: float, duration_s: int, baseline_s: int
) -> list[str]:
    """Returns the columns of HEADER after the first. `start_s` counts from the run's start."""
    first_index = int(start_s)
    baseline_ms = statistics.median(list_p99s(series[:first_index][-baseline_s:]))
    window = series[first_index : first_index + duration_s + MARGIN_S]
    p99s = list_p99s(window)
    recovery_index = find_recovery_index(p99s, RECOVERY_FACTOR * baseline_ms)
    return [
        f"{baseline_ms:,.0f}",
        f"{statistics.median(p99s[:duration_s]):,.0f}",
        f"{max(sample['transfer_p99_ms'] or 0 for sample in window):,.0f}",
        "never" if recovery_index is None else f"{max(recovery_index - start_s % 1, 0):.1f}",
        f"{max(sample['max_ms'] or 0 for sample in window):,.0f}",
        *(f"{sum(sample[key] for sample in window):,}" for key in COUNT_KEYS),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result", type=Path, help="the output of `snapshard bench merge --json`")
    parser.add_argument("faults", type=Path, help="CSV with the header fault,unix_time,duration_s")
    parser.add_argument("--csv", type=Path, help="also write the input of plot_figures.py")
    parser.add_argument("--baseline", type=int, default=8, help="seconds before each fault")
    arguments = parser.parse_args()
    result = json.loads(arguments.result.read_text())
    series = result["series"]
    print(f"| {' | '.join(HEADER)} |\n|---|{'--:|' * (len(HEADER) - 1)}")
    plot_rows: list[tuple[object, ...]] = [("fault", "series", "second", "transfer_p99_ms")]
    for fault in csv.DictReader(arguments.faults.read_text().splitlines()):
        start_s = float(fault["unix_time"]) - result["settings"]["start_time_ms"] / 1000
        duration_s = int(fault["duration_s"])
        if not 1 <= start_s < len(series):
            continue
        columns = summarize_fault(series, start_s, duration_s, arguments.baseline)
        print(f"| {fault['fault']} | {' | '.join(columns)} |")
        plot_rows += [
            (fault["fault"], fault["unix_time"], offset_s, sample["transfer_p99_ms"])
            for sample in series
            if -MARGIN_S <= (offset_s := sample["second"] - int(start_s)) < duration_s + MARGIN_S
        ]
    if arguments.csv:
        with arguments.csv.open("w", newline="") as file:
            csv.writer(file, lineterminator="\n").writerows(plot_rows)


if __name__ == "__main__":
    main()
