#!/usr/bin/env python3
"""Runs pgbench's built-in script and sysbench's oltp_read_write at READ COMMITTED.

Each tool creates its own tables. The load is a closed loop, and the stored data is checked.
"""

import argparse
import itertools
from collections import defaultdict
from collections.abc import Callable
from urllib.parse import urlsplit

from commands import POSTGRES_BINARY_DIRECTORY, BenchmarkError, run_command, run_sql
from options import add_integer_options
from payment_applications import find_number
from system_comparison import add_system_options, print_table, start_server

SYSBENCH_TABLE_COUNT = 8
SYSBENCH_ROW_COUNT = 100_000

# Takes a client count, and returns the number of committed transactions and their rate. That rate
# leaves out the time to connect.
LoadRunner = Callable[[int], tuple[float, float]]


def prepare_pgbench(url: str, options: argparse.Namespace) -> LoadRunner:
    pgbench = POSTGRES_BINARY_DIRECTORY / "pgbench"
    run_command(pgbench, "-iq", "-I", "dtpgv", "-s", options.scale, url)

    def run_load(client_count: int) -> tuple[float, float]:
        report = run_command(
            pgbench, "-n", "-M", "prepared", "-c", client_count, "-j", 8, "-T", options.duration,
            url,
        )  # fmt: skip
        rate = find_number("tps = ([0-9.]+) .without", report)
        return find_number("processed: ([0-9]+)", report), rate

    return run_load


def prepare_sysbench(url: str, options: argparse.Namespace) -> LoadRunner:
    parts = urlsplit(url)
    command = [
        "sysbench", "oltp_read_write", "--db-driver=pgsql", f"--pgsql-host={parts.hostname}",
        f"--pgsql-port={parts.port}", f"--pgsql-user={parts.username}",
        f"--pgsql-password={parts.password}", f"--pgsql-db={parts.path[1:]}",
        f"--tables={SYSBENCH_TABLE_COUNT}", f"--table-size={SYSBENCH_ROW_COUNT}",
    ]  # fmt: skip
    run_command(*command, "prepare")
    run_sql(url, "VACUUM ANALYZE")

    def run_load(client_count: int) -> tuple[float, float]:
        arguments = (f"--threads={client_count}", f"--time={options.duration}", "run")
        report = run_command(*command, *arguments)
        rate = find_number(r"transactions: +[0-9]+ +\(([0-9.]+) per sec", report)
        return find_number("transactions: +([0-9]+)", report), rate

    return run_load


# The function that loads each workload's tables, and a query that is true after a correct run.
WORKLOADS = {
    "pgbench": (
        prepare_pgbench,
        """SELECT sum(delta) = ALL (SELECT sum(abalance) FROM pgbench_accounts
                                    UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
                                    UNION ALL SELECT sum(bbalance) FROM pgbench_branches)
           FROM pgbench_history""",
    ),
    "sysbench": (prepare_sysbench, f"SELECT count(*) = {SYSBENCH_ROW_COUNT} FROM sbtest1"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_system_options(parser)
    parser.add_argument("--workload", choices=WORKLOADS, help="the default is both")
    parser.add_argument("--clients", type=int, action="append", help="the default is 64 and 256")
    add_integer_options(
        parser,
        ("--scale", 100, "of pgbench"),
        ("--duration", 15, "seconds with each client count"),
    )
    options = parser.parse_args()
    workloads = [options.workload] if options.workload else list(WORKLOADS)
    results = defaultdict(list)
    for workload, _, system in itertools.product(workloads, range(options.rounds), options.systems):
        prepare_workload, check_sql = WORKLOADS[workload]
        with start_server(system, options.port) as server:
            url = server.with_sslmode("require").urls[0]
            run_sql(url, "ALTER ROLE ALL SET default_transaction_isolation = 'read committed'")
            run_load = prepare_workload(url, options)
            for client_count in options.clients or (64, 256):
                start_cpu_s = server.measure_total_cpu_seconds()
                commit_count, rate = run_load(client_count)
                cpu_ms = 1e3 * (server.measure_total_cpu_seconds() - start_cpu_s)
                case = f"{workload}, {client_count} clients"
                results[f"{case}: tps", system].append(f"{rate:.0f}")
                results[f"{case}: server CPU, ms", system].append(f"{cpu_ms / commit_count:.2f}")
            if run_sql(url, check_sql).strip() != "t":
                raise BenchmarkError(f"{workload} has stored wrong data on {system}")
    print_table(options.systems, results)


if __name__ == "__main__":
    main()
