#!/usr/bin/python3
"""Runs a workload through pgbench on PostgreSQL and on Snapshard, on this machine.

Each run starts a new server under $TMPDIR and deletes it afterwards. The last line is the headline.
The exit status is 1 after a failed transaction or a wrong total, and 2 after an error.
"""

import argparse
import contextlib
import statistics
import sys

from commands import BenchmarkError, run_sql
from options import add_cluster_options, add_integer_options, list_cluster_options
from scenarios import SCENARIOS
from servers import Server, start_postgres, start_snapshard
from wallet_pgbench import RunResult, Workload, format_result, load_accounts, run_workload

SYSTEMS = ["postgres", "snapshard"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--only", choices=SYSTEMS, help="run one system instead of both")
    parser.add_argument("--workload", choices=SCENARIOS, default="wallet", help="see scenarios.py")
    add_integer_options(
        parser,
        ("--rounds", 1, "runs of each system, in alternation"),
        ("--accounts", 4_000_000, "number of accounts, at least 1000"),
        ("--duration", 20, "measured seconds"),
        ("--warmup", 5, "seconds of load before the measurement"),
        ("--postgres-clients", 128, "connections to PostgreSQL"),
        ("--snapshard-clients", 1024, "connections to Snapshard, over all coordinators"),
        ("--threads", 16, "pgbench threads in total"),
    )
    add_cluster_options(parser)
    parser.add_argument(
        "--protocol", choices=["simple", "extended", "prepared"], default="prepared", help="-M"
    )
    parser.add_argument(
        "--sslmode", choices=["disable", "require"], default="disable", help="for both systems"
    )
    parser.add_argument("--shared-buffers", default="8GB", help="of each PostgreSQL node")
    arguments = parser.parse_args()
    if arguments.accounts < 1000:
        parser.error("--accounts must be at least 1000")
    if arguments.workload == "payments" and arguments.protocol == "simple":
        parser.error("--protocol simple does not quote the text variables of --workload payments")
    return arguments


def start_system(
    system: str, arguments: argparse.Namespace
) -> contextlib.AbstractContextManager[Server]:
    if system == "snapshard":
        return start_snapshard(arguments.binary, *list_cluster_options(arguments))
    settings = {
        "shared_buffers": arguments.shared_buffers,
        "max_connections": str(arguments.postgres_clients + 20),
    }
    return start_postgres(arguments.port, standby_count=2, settings=settings)


def measure_system(system: str, arguments: argparse.Namespace) -> RunResult:
    workload = Workload(
        account_count=arguments.accounts,
        client_count=getattr(arguments, f"{system}_clients"),
        thread_count=arguments.threads,
        protocol=arguments.protocol,
        warmup_s=arguments.warmup,
        duration_s=arguments.duration,
        scenario=SCENARIOS[arguments.workload],
    )
    with start_system(system, arguments) as server:
        server = server.with_sslmode(arguments.sslmode)
        url = server.urls[0]
        load_s = load_accounts(url, workload.account_count, workload.scenario)
        print(f"{system}: loaded {workload.account_count} accounts in {load_s:.1f} s", flush=True)
        run_sql(url, "VACUUM ANALYZE")
        if system == "postgres":
            run_sql(url, "CHECKPOINT")
        return run_workload(server, workload)


def format_headline(results: dict[str, list[RunResult]]) -> str:
    """Returns the medians over the rounds, and the total counts of errors."""
    tps = {system: statistics.median(run.tps for run in runs) for system, runs in results.items()}
    parts = [
        f"{system} {tps[system]:.0f} tps at "
        f"{statistics.median(run.get_server_cpu_us() for run in runs):.0f} us/tx"
        for system, runs in results.items()
    ]
    if len(results) == len(SYSTEMS):
        parts.append(f"ratio {tps['snapshard'] / tps['postgres']:.2f}")
    all_runs = [run for runs in results.values() for run in runs]
    wrong_count = sum(run.wrong_total_count + (not run.is_final_state_correct) for run in all_runs)
    parts += [f"{sum(run.failed_count for run in all_runs)} failed", f"{wrong_count} wrong totals"]
    return ", ".join(parts)


def main() -> int:
    arguments = parse_arguments()
    results: dict[str, list[RunResult]] = {}
    try:
        for system in ([arguments.only] if arguments.only else SYSTEMS) * arguments.rounds:
            result = measure_system(system, arguments)
            print(format_result(system, result), flush=True)
            results.setdefault(system, []).append(result)
    except (BenchmarkError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(format_headline(results))
    return 0 if all(run.is_correct() for runs in results.values() for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())
