#!/usr/bin/python3
"""Checks history files against each promise, and prints the outage per fault.

Exits with status 1 if a check fails. All client files must come from one run of record.py.
"""

import argparse
import collections
import gc
import sys

import availability_checks
import data_checks
import list_checks
import merchant_checks
import snapshot_checks
from history import History
from measurements import format_table

WORKLOADS = ["transfer", "payment", "total", "list", "probe", "held_write", "report",
             "schema_change", "sequence", "merchant", "read_committed"]
PRINTED_VIOLATION_COUNT = 5


def check_coverage(history):
    """Most checks hold trivially for a workload that never committed."""
    for workload in WORKLOADS:
        if not any(entry["outcome"] == "committed" for entry in history.get_transactions(workload)):
            yield f"no transaction of the workload {workload} committed"


def sum_path_counts(history):
    counts = collections.Counter()
    for record in history.records["path_counts"]:
        counts.update(record)
    return counts


def check_path_coverage(history):
    """A node takes some paths only under a suitable load."""
    for name, count in sum_path_counts(history).items():
        if count == 0:
            yield f"no node counted {name} during a fault"


def check_fault_assertions(history):
    for fault in history.faults:
        for violation in fault.violations:
            yield f"{fault.name} {fault.nodes} at {fault.start:.3f}: {violation}"


def check_load_generator(history):
    for run in history.records["bench"]:
        if run["verdict"] != "pass":
            yield f"the load generator's verdict is {run['verdict']}: {run['checks']}"


CHECKS = [
    check_coverage,
    check_path_coverage,
    data_checks.check_transfers,
    data_checks.check_payments,
    data_checks.check_balances,
    data_checks.check_totals,
    data_checks.check_read_committed,
    data_checks.check_reports,
    data_checks.check_counters,
    data_checks.check_schema_changes,
    data_checks.check_replicas,
    data_checks.check_outcomes,
    merchant_checks.check_merchant_balances,
    merchant_checks.check_merchant_versions,
    merchant_checks.check_merchant_visibility,
    merchant_checks.check_merchant_responses,
    list_checks.check_list_contents,
    list_checks.check_snapshot_isolation,
    list_checks.check_reads_match_snapshots,
    snapshot_checks.check_unique_ids,
    snapshot_checks.check_sequence,
    snapshot_checks.check_snapshot_order,
    snapshot_checks.check_commit_visibility,
    snapshot_checks.check_xmin_advances,
    availability_checks.check_outages,
    availability_checks.check_timeouts,
    availability_checks.check_internal_retries,
    availability_checks.check_errors,
    check_fault_assertions,
    check_load_generator,
]


def print_summary(history):
    for workload in WORKLOADS:
        counts = collections.Counter(f"{entry['outcome']} {entry.get('error', '')}".strip()
                                     for entry in history.get_transactions(workload))
        print(f"{workload}: " + ", ".join(f"{count} {key}" for key, count in counts.most_common()))
    for run in history.records["bench"]:
        print(f"load generator: {run['tps']:.0f} tps, {run['failed']} failed, "
              f"{run['unknown_outcomes']} unknown outcomes")
    for name, count in sum_path_counts(history).items():
        print(f"{name} during faults: {count}")
    print(f"\n{format_table(history)}\n")


def check_history(paths):
    """Prints the result, and returns whether every check passed."""
    gc.disable()  # A long history is millions of objects without cycles.
    history = History.read(paths)
    print_summary(history)
    if not history.records["stored"]:
        print("the history is incomplete: it has no `stored` record")
        return False
    failed_count = 0
    for check in CHECKS:
        violations = list(check(history))
        print(f"{check.__name__}: " + (f"FAILED ({len(violations)})" if violations else "ok"))
        for violation in violations[:PRINTED_VIOLATION_COUNT]:
            print(f"  {violation[:6000]}")
        failed_count += bool(violations)
    print(f"{failed_count} of {len(CHECKS)} checks failed")
    return failed_count == 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", help="the recorder's files, and those with the faults")
    sys.exit(0 if check_history(parser.parse_args().files) else 1)
