#!/usr/bin/python3
"""Starts Snapshard and parallel PostgreSQL, and compares them on finance_reports.sql."""

import argparse
import os
import statistics
from pathlib import Path

from commands import run_sql
from compare_queries import SCHEMA, compare_file
from options import add_cluster_options, add_integer_options, list_cluster_options
from servers import start_postgres, start_snapshard


def compare_reports(urls: list[str], options: argparse.Namespace, loads_tables: bool) -> None:
    path = Path(__file__).with_suffix(".sql")
    ratios = compare_file(urls, path, options.entries, options.filter, loads_tables)
    if report_ratios := [ratio for name, ratio in ratios.items() if name.startswith("report")]:
        slower_count = sum(ratio > 1 for ratio in report_ratios)
        print(f"\nReports slower than on PostgreSQL: {slower_count} of {len(report_ratios)}")
        print(f"Median ratio: {statistics.median(report_ratios):.2f}")


def set_parallel_workers(url: str, worker_count: int) -> None:
    """By default, the number of workers grows only with the logarithm of a table's size."""
    for table in ("accounts", "payments", "entries", "settlement_lines"):
        run_sql(url, f"ALTER TABLE {SCHEMA}.{table} SET (parallel_workers = {worker_count})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    add_integer_options(parser, ("--entries", 1_000_000, "ledger rows, a multiple of 1,000"))
    parser.add_argument("--filter", default="", help="a pattern for the names of the statements")
    options = parser.parse_args()
    if options.entries % 1000 != 0:
        parser.error(f"--entries {options.entries} is not a multiple of 1,000")
    core_count = len(os.sched_getaffinity(0))
    settings = {
        "shared_buffers": f"{max(256, options.entries // 4000)}MB",
        "max_worker_processes": str(core_count + 8),
        "max_parallel_workers": str(core_count),
        "max_parallel_workers_per_gather": str(core_count),
    }
    with start_postgres(options.port, 0, settings) as postgres:
        options.port += 1
        with start_snapshard(options.binary, *list_cluster_options(options)) as snapshard:
            urls = [server.with_sslmode("disable").urls[0] for server in (snapshard, postgres)]
            print("PostgreSQL chooses its number of workers\n")
            compare_reports(urls, options, loads_tables=True)
            print(f"\nPostgreSQL uses {core_count} workers\n")
            set_parallel_workers(urls[1], core_count)
            compare_reports(urls, options, loads_tables=False)


if __name__ == "__main__":
    main()
