#!/usr/bin/python3
"""Runs a mix of workloads on an instrumented build, and writes the compiler's profile.

The compiler treats a branch that the mix never takes as rare, so the mix covers all that should be
fast. A function that never runs is left out of the profile, and is optimized as without one.
"""

import argparse
import os
import sys
import tempfile
from pathlib import Path

from commands import BenchmarkError, build_psql_command, run_command, run_sql
from options import add_port_option
from scenarios import BENCHMARK_DIRECTORY, SCENARIOS
from servers import Server, start_snapshard
from wallet_pgbench import Workload, load_accounts, run_workload

ACCOUNT_COUNT = 210_000  # 7 warehouses of tpcc.
# For each scenario: the query protocol, the sslmode and the seconds of each run.
RUNS = {
    "wallet": [("prepared", "disable", 10), ("extended", "require", 3), ("simple", "require", 3)],
    "payments": [("prepared", "require", 6)],
    "tpcc": [("prepared", "require", 6)],
}
# The options of each run of `snapshard bench wallet`.
WALLET_RUNS = [
    "--duration 12",
    "--duration 3 --pipeline",
    "--duration 3 --pipeline --isolation read-committed --fee-accounts 1",
    "--duration 3 --isolation read-committed",
]
INCREMENT_RUN = "--duration 4 --isolation read-committed --fee-accounts 1"


def run_wallet(binary: Path, server: Server, options: str) -> None:
    # The load generator's workers write no profile, so its code would count as rare.
    run_command(
        "env", f"LLVM_PROFILE_FILE={os.devnull}", binary, "bench", "wallet", "--quiet",
        "--url", " ".join(server.with_sslmode("require").urls), "--accounts", ACCOUNT_COUNT,
        "--connections", 256, "--warmup", 0, *options.split(),
    )  # fmt: skip


def run_wallet_variants(binary: Path, server: Server) -> None:
    run_wallet(binary, server, "--load --duration 0")
    for options in WALLET_RUNS:
        run_wallet(binary, server, options)
    run_sql(server.urls[0], "ALTER TABLE accounts ALTER COLUMN balance SET (reservable = true)")
    run_wallet(binary, server, INCREMENT_RUN)
    run_sql(server.urls[0], "DROP TABLE ledger_entries, holds, accounts")


def run_scenario(server: Server, name: str) -> None:
    scenario = SCENARIOS[name]
    load_accounts(server.urls[0], ACCOUNT_COUNT, scenario)
    run_sql(server.urls[0], f"SELECT * FROM {scenario.account_table}")
    run_sql(server.urls[0], f"COPY {scenario.account_table} TO STDOUT")
    for protocol, sslmode, duration_s in RUNS[name]:
        workload = Workload(ACCOUNT_COUNT, 128, 4, protocol, 2, duration_s, scenario)
        if not run_workload(server.with_sslmode(sslmode), workload).is_correct():
            raise BenchmarkError(f"{name} with protocol {protocol} gave a wrong result")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="built with the preset `instrumented`")
    parser.add_argument("output", type=Path)
    add_port_option(parser)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="profile-") as directory:
        os.environ["LLVM_PROFILE_FILE"] = f"{directory}/%p.profraw"
        topology = ["--groups", 4, "--coordinators", 2, "--event-loops", 2]
        with start_snapshard(arguments.binary, "--port", arguments.port, *topology) as server:
            run_wallet_variants(arguments.binary, server)
            for name in RUNS:
                run_scenario(server, name)
            triggers = BENCHMARK_DIRECTORY / "row_triggers.sql"
            run_command(*build_psql_command(server.urls[0]), "-f", triggers)
            # With the same server on both sides, this only runs each family of statements.
            script = BENCHMARK_DIRECTORY / "compare_queries.py"
            run_command(sys.executable, script, *server.urls, "--accounts", 5000)
            # Code that never runs is optimized for size, so parallel plans must run too.
            reports = BENCHMARK_DIRECTORY / "finance_reports.sql"
            run_sql(server.urls[0], "ALTER DATABASE snapshard SET min_parallel_table_rows = 10000")
            report_options = ["--accounts", "20000", "--file", str(reports)]
            run_command(sys.executable, script, *server.urls, *report_options)
        run_command(
            sys.executable, BENCHMARK_DIRECTORY / "payment_applications.py", arguments.binary,
            "--port", arguments.port, "--rounds", 1, "--clients", 64, "--duration", 5,
            "--serial-duration", 1,
        )  # fmt: skip
        raw_files = Path(directory).iterdir()
        run_command("llvm-profdata-19", "merge", "--sparse", "-o", arguments.output, *raw_files)


if __name__ == "__main__":
    main()
