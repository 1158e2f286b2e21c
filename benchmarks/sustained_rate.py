#!/usr/bin/python3
"""Finds each system's highest open-loop rate with a transfer p99 within a limit.

Clients use TLS, the report repeats, and a commit waits for both standbys. Each search lowers the
rate from a closed loop's throughput until one is sustained. The servers run under $TMPDIR.
The wallet gets a new server for each search, and its stored data is checked after each rate.
The other workloads run through pgbench, on one server per system. Their first script counts as the
transfer, and their stored data is checked after each search.
The exit status is 1 after a failed check or another error.
"""

import argparse
import contextlib
import dataclasses
import functools
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator

import wallet_comparison
from commands import BenchmarkError, run_sql
from options import add_integer_options
from scenarios import SCENARIOS
from servers import Server
from system_comparison import add_system_options, print_table
from wallet_comparison import add_load_options, start_wallet_server
from wallet_pgbench import (
    RunResult,
    Workload,
    check_final_state,
    format_result,
    load_accounts,
    run_workload,
)

# Of the offered rate. pgbench's arrivals are random, so a short run deviates from it.
MIN_COMMITTED_FRACTION = 0.97
PORTS_PER_SYSTEM = 100


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    add_load_options(parser)
    parser.add_argument("--workload", choices=SCENARIOS, default="wallet", help="see scenarios.py")
    add_integer_options(
        parser,
        ("--limit-ms", 50, "of the transfer p99"),
        ("--first-percent", 100, "the first rate, in percent of a closed loop's throughput"),
        ("--step", 5, "percentage points by which each further rate is lower"),
        ("--duration", 10, "measured seconds of each rate"),
        ("--snapshard-clients", 1000, "connections"),
        ("--postgres-clients", 200, "connections"),
    )
    return parser.parse_args()


def search_rate(
    peak_rate: float, is_sustained: Callable[[int], bool], options: argparse.Namespace
) -> dict[str, str]:
    percentages = range(options.first_percent, 0, -options.step)
    rates = (round(peak_rate * percentage / 100) for percentage in percentages)
    sustained_rate = next((rate for rate in rates if is_sustained(rate)), 0)
    return {
        "Closed loop": f"{peak_rate:.0f}",
        f"Highest rate within {options.limit_ms} ms": str(sustained_rate),
    }


def measure_scenario(
    system: str, server: Server, client_count: int, options: argparse.Namespace
) -> dict[str, str]:
    """Returns the system's cell in each row of the table."""
    scenario = SCENARIOS[options.workload]
    workload = Workload(
        options.accounts, client_count, options.threads, "prepared",
        options.warmup, options.duration, scenario,
    )  # fmt: skip
    server = server.with_sslmode("require")

    def run_step(rate: int | None) -> RunResult:
        step = dataclasses.replace(
            workload, rate=rate, scenario=dataclasses.replace(scenario, final_checks=[])
        )
        result = run_workload(server, step)
        print(format_result(f"{system} at {rate}/s" if rate else system, result), file=sys.stderr)
        if result.wrong_total_count > 0:
            raise BenchmarkError(f"{system} reported {result.wrong_total_count} wrong totals")
        return result

    def is_sustained(rate: int) -> bool:
        result = run_step(rate)
        return (
            result.is_correct()
            and result.tps >= MIN_COMMITTED_FRACTION * rate
            and result.transfer_p99_ms <= options.limit_ms
        )

    cells = search_rate(run_step(None).tps, is_sustained, options)
    if not check_final_state(server.urls[0], workload):
        raise BenchmarkError(f"the stored data of {system} failed a check of {options.workload}")
    return cells


def measure_wallet(
    system: str, server: Server, client_count: int, options: argparse.Namespace
) -> dict[str, str]:
    """Like measure_scenario(), with interactive clients of `snapshard bench wallet`."""
    run_wallet = functools.partial(wallet_comparison.run_wallet, server, options)

    def is_sustained(rate: int) -> bool:
        result = run_wallet(
            "--rate", rate, "--connections", client_count,
            "--warmup", options.warmup, "--duration", options.duration,
        )  # fmt: skip
        transfer_ms = result["types"]["transfer"]["latency_ms"]
        print(
            f"{system} at {rate}/s: {result['tps']:.0f} tps, transfer p50 {transfer_ms['p50']:.1f} "
            f"and p99 {transfer_ms['p99']:.1f} ms, "
            f"read p99 {result['types']['balance']['latency_ms']['p99']:.1f} ms",
            *result["warnings"],
            sep="; ",
            file=sys.stderr,
        )
        return not result["warnings"] and transfer_ms["p99"] <= options.limit_ms

    idle = run_wallet("--connections", 1, "--report", "none", "--warmup", 1, "--duration", 2)
    peak_rate = run_wallet("--connections", client_count, "--warmup", 1, "--duration", 3)["tps"]
    cells = search_rate(peak_rate, is_sustained, options)
    for name in ("transfer", "balance"):
        cells[f"One client, {name} p50, ms"] = f"{idle['types'][name]['latency_ms']['p50']:.2f}"
    return cells


@contextlib.contextmanager
def start_loaded_server(system: str, port: int, options: argparse.Namespace) -> Iterator[Server]:
    with start_wallet_server(system, port, options.postgres_clients, 2, options.groups) as server:
        if options.workload == "wallet":
            wallet_comparison.run_wallet(server, options, "--load", "--duration", 0)
        else:
            load_accounts(server.urls[0], options.accounts, SCENARIOS[options.workload])
            run_sql(server.urls[0], "VACUUM ANALYZE")
            if system == "postgres":
                run_sql(server.urls[0], "CHECKPOINT")
        yield server


def main() -> None:
    options = parse_options()
    results = defaultdict(list)
    is_wallet = options.workload == "wallet"
    measure_system = measure_wallet if is_wallet else measure_scenario
    servers: dict[str, Server] = {}
    with contextlib.ExitStack() as cleanup:
        for system in options.systems * options.rounds:
            if is_wallet:
                cleanup.close()
                servers.clear()
            if system not in servers:
                port = options.port + PORTS_PER_SYSTEM * len(servers)
                servers[system] = cleanup.enter_context(start_loaded_server(system, port, options))
            count = options.postgres_clients if system == "postgres" else options.snapshard_clients
            for name, cell in measure_system(system, servers[system], count, options).items():
                results[name, system].append(cell)
    print_table(options.systems, results)


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
