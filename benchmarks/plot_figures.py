#!/usr/bin/python3
"""Draws an SVG plot beside each CSV file. The header of the file selects the kind of plot:

  latency against load       series,offered_tps,committed_tps,transfer_p50_ms,transfer_p99_ms
  throughput against groups  series,groups,committed_tps
  or against machines        series,machines,committed_tps
  latency across faults      fault,series,second,transfer_p99_ms
  an hour of load            those of scale/analyze_hour.py

Each value of `series` is one line. Further columns are ignored. Rows that repeat a series and an
x value are repeated runs: each is drawn as a point, and the line passes through their median.
"""

import argparse
import csv
import math
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

LATENCY_TARGET_MS = 50
PANELS_PER_ROW = 4
NUMBER_FORMAT = "{x:,.0f}"

Row = dict[str, str]


def draw_series(axes: Any, rows: list[Row], x_column: str, y_column: str) -> None:
    """Draws one line for each series. Skips the rows whose `y_column` is empty."""
    values: dict[str, dict[float, list[float]]] = defaultdict(lambda: defaultdict(list))
    for row in rows:
        runs_by_x = values[row["series"]]
        if row[y_column]:
            runs_by_x[float(row[x_column])].append(float(row[y_column]))
    for series, runs_by_x in values.items():
        x_values = sorted(runs_by_x)
        medians = [statistics.median(runs_by_x[x]) for x in x_values]
        (line,) = axes.plot(x_values, medians, label=series)
        for x, runs in runs_by_x.items():
            axes.plot([x] * len(runs), runs, "o", markersize=4, color=line.get_color())
    axes.grid(alpha=0.3)


def draw_latency_against_load(figure: Figure, rows: list[Row]) -> None:
    p50_axes, p99_axes, throughput_axes = figure.subplots(1, 3, sharex=True)
    p99_axes.sharey(p50_axes)
    for axes, percentile in ((p50_axes, "p50"), (p99_axes, "p99")):
        draw_series(axes, rows, "offered_tps", f"transfer_{percentile}_ms")
        axes.set(yscale="log", ylabel=f"Transfer {percentile}, ms")
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5), numticks=30))
        axes.yaxis.set_minor_formatter(NullFormatter())
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    p99_axes.axhline(LATENCY_TARGET_MS, color="gray", linestyle="--", linewidth=1)
    draw_series(throughput_axes, rows, "offered_tps", "committed_tps")
    throughput_axes.set(ylabel="Committed transactions/s", xlim=(0, None), ylim=(0, None))
    throughput_axes.yaxis.set_major_formatter(StrMethodFormatter(NUMBER_FORMAT))
    throughput_axes.legend()
    for axes in figure.axes:
        axes.set_xlabel("Offered transactions/s")
        axes.locator_params(axis="x", nbins=4)
        axes.xaxis.set_major_formatter(StrMethodFormatter(NUMBER_FORMAT))
    figure.set_size_inches(12, 3.8)


def draw_throughput_against_size(figure: Figure, rows: list[Row]) -> None:
    axes = figure.subplots()
    column, label = ("machines", "Machines") if "machines" in rows[0] else ("groups", "Data groups")
    draw_series(axes, rows, column, "committed_tps")
    axes.set(xlabel=label, ylabel="Committed transactions/s")
    axes.set(xticks=sorted({int(row[column]) for row in rows}), xlim=(0, None), ylim=(0, None))
    axes.yaxis.set_major_formatter(StrMethodFormatter(NUMBER_FORMAT))
    axes.legend()
    figure.set_size_inches(7, 3.8)


def draw_latency_across_faults(figure: Figure, rows: list[Row]) -> None:
    """Draws one panel for each fault, with one line for each repetition."""
    points: dict[str, dict[str, list[tuple[int, float]]]] = defaultdict(lambda: defaultdict(list))
    for row in rows:
        point = (int(row["second"]), float(row["transfer_p99_ms"] or "nan"))
        points[row["fault"]][row["series"]].append(point)
    row_count = math.ceil(len(points) / PANELS_PER_ROW)
    for index, fault in enumerate(sorted(points)):
        shared_axes = figure.axes[0] if index else None
        axes = figure.add_subplot(row_count, PANELS_PER_ROW, index + 1, sharey=shared_axes)
        for line in points[fault].values():
            axes.plot(*zip(*line, strict=True), linewidth=1)
        axes.set(title=fault, yscale="log")
        axes.yaxis.set_major_formatter(StrMethodFormatter(NUMBER_FORMAT))
        axes.minorticks_off()
        axes.grid(alpha=0.3)
    figure.supxlabel("Seconds since the fault")
    figure.supylabel("Transfer p99 of each second, ms")
    figure.set_size_inches(12, 2 * row_count + 0.5)


def draw_hour(figure: Figure, rows: list[Row]) -> None:
    roles = ("primary", "standby", "coordinator", "manager")
    panels = {
        "Transfer latency, ms": {"p99": "transfer_p99_ms", "p50": "transfer_p50_ms"},
        "CPU steal, cores": {"worst machine": "max_stolen_cores"},
        "Median resident memory, MiB": {role: f"{role}_median_mib" for role in roles},
    }
    minutes = [int(row["minute"]) for row in rows]
    for axes, title in zip(figure.subplots(len(panels), sharex=True), panels, strict=True):
        for label, column in panels[title].items():
            axes.plot(minutes, [float(row[column]) for row in rows], label=label)
        axes.set(ylabel=title, ylim=(0, None))
        axes.grid(alpha=0.3)
        axes.legend(loc="upper left")
    figure.supxlabel("Minute")
    figure.set_size_inches(10, 7.5)


def plot_file(path: Path) -> None:
    with path.open(newline="") as file:
        rows = list(csv.DictReader(file))
    if not rows:
        raise SystemExit(f"error: {path} has no rows")
    if "fault" in rows[0]:
        draw = draw_latency_across_faults
    elif "minute" in rows[0]:
        draw = draw_hour
    elif "offered_tps" in rows[0]:
        draw = draw_latency_against_load
    else:
        draw = draw_throughput_against_size
    figure = Figure(layout="constrained")
    try:
        draw(figure, rows)
    except KeyError as error:
        raise SystemExit(f"error: {path} has no column {error}") from error
    figure.savefig(path.with_suffix(".svg"), metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("files", nargs="+", type=Path, help="CSV files")
    # Text stays text, and equal data gives an equal file.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "snapshard"})
    for path in parser.parse_args().files:
        plot_file(path)


if __name__ == "__main__":
    main()
