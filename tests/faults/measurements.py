"""What clients observed during each fault, in seconds."""

import collections

from availability_checks import find_gaps, is_affected
from data_checks import measure_settle_times
from snapshot_checks import find_in_flight_periods

P99_LIMIT_MS = 50
COLUMNS = ["outage", "other groups", "p99 < 50 ms", "settled", "IDs released"]


def measure_p99_recovery(history, fault, outage_end):
    """Returns the time to the first second after outage_end in which transfers were fast.

    It must have at least half of the load generator's median throughput, and start before the
    next fault can.
    """
    for run in history.records["bench"]:
        series = [entry for entry in run["series"] if entry["phase"] == "measured"]
        minimum_tps = sorted(entry["tps"] for entry in series)[len(series) // 2] / 2
        run_start = run["settings"]["start_time_ms"] / 1000
        for entry in series:
            time = run_start + entry["second"]
            if (outage_end - 1 < time < fault.recovered and entry["tps"] >= minimum_tps
                    and (entry["transfer_p99_ms"] or P99_LIMIT_MS) < P99_LIMIT_MS):
                return time - fault.start
    return None


def measure_faults(history):
    """Yields (fault, a value or None for each of COLUMNS)."""
    all_gaps = [gap for gap in find_gaps(history) if gap.end - gap.start > 0.03]
    settle_times = list(measure_settle_times(history))
    periods = [period for period in find_in_flight_periods(history).values()
               if period[1] - period[0] > 0.03]
    for fault in history.faults:
        affected, unaffected = [], []
        for gap in all_gaps:
            middle = (gap.start + gap.end) / 2
            if fault.overlaps(middle, middle) and (
                    gap.coordinator not in fault.coordinators or fault.loses_majority):
                is_on_path = is_affected(fault, gap.group, gap.coordinator)
                (affected if is_on_path else unaffected).append((history.measure_delay(*gap), gap))
        outage, longest_gap = max(affected, default=(None, None))
        outage_end = max(fault.start + 1, longest_gap.end if longest_gap and outage > 0.5 else 0)
        yield fault, [
            outage,
            max((delay for delay, _ in unaffected), default=None),
            measure_p99_recovery(history, fault, outage_end),
            max((seconds for transaction, seconds in settle_times
                 if fault.overlaps(transaction["end"], transaction["end"])), default=None),
            max((history.measure_delay(fault.start, last) for first, last in periods
                 if fault.coordinators and first < fault.start + 0.5 and fault.start < last),
                default=None),
        ]


def format_values(values):
    values = sorted(value for value in values if value is not None)
    if len(values) < 2:
        return "".join(f"{value:.2f}" for value in values) or "-"
    return f"{values[len(values) // 2]:.2f} / {values[-1]:.2f}"


def format_table(history):
    """Returns a Markdown table with the median and the maximum for each kind of fault."""
    rows_by_name = collections.defaultdict(list)
    for fault, row in measure_faults(history):
        rows_by_name[fault.name].append(row)
    lines = [["fault", "count", *COLUMNS], ["---"] * (2 + len(COLUMNS))]
    lines += [[name, str(len(rows)), *map(format_values, zip(*rows))]
              for name, rows in sorted(rows_by_name.items())]
    widths = [max(map(len, column)) for column in zip(*lines)]
    return "\n".join("| " + " | ".join(map(str.ljust, line, widths)) + " |" for line in lines)
