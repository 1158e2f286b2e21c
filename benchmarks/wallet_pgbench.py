"""Loads a scenario with psql, and runs it with unmodified pgbench and a concurrent report."""

import contextlib
import math
import re
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

from commands import (
    POSTGRES_BINARY_DIRECTORY,
    BenchmarkError,
    build_psql_command,
    run_command,
    run_sql,
    set_url_parameter,
)
from processes import measure_cpu_seconds
from scenarios import WALLET, Scenario
from servers import Server

# pgbench's log names a script by its index in Scenario.script_weights.
TRANSFER_SCRIPT_INDEX = 0


@dataclass(frozen=True)
class Workload:
    account_count: int
    client_count: int
    thread_count: int
    protocol: str
    warmup_s: int
    duration_s: int
    scenario: Scenario = WALLET
    rate: int | None = None  # Of an open loop. Latencies then count from the scheduled start.

    def is_total_correct(self, row: str) -> bool:
        expected_values = [self.account_count * self.scenario.total_per_account, self.account_count]
        return [Decimal(value or "NaN") for value in row.split("|")] == expected_values


@dataclass(frozen=True)
class RunResult:
    """The counts cover the warm-up too; the rates, latencies and CPU times do not."""

    tps: float
    p50_ms: float
    p99_ms: float
    transfer_p99_ms: float
    failed_count: int
    retried_count: int
    report_count: int
    wrong_total_count: int
    report_median_ms: float
    is_final_state_correct: bool
    server_cpu_us_by_role: dict[str, float]
    pgbench_cpu_us: float

    def get_server_cpu_us(self) -> float:
        return sum(self.server_cpu_us_by_role.values())

    def is_correct(self) -> bool:
        return self.failed_count + self.wrong_total_count == 0 and self.is_final_state_correct


def format_result(system: str, result: RunResult) -> str:
    roles = ", ".join(f"{role} {us:.0f}" for role, us in result.server_cpu_us_by_role.items())
    return (
        f"{system}: {result.tps:.0f} tps, p50 {result.p50_ms:.1f} ms, p99 {result.p99_ms:.1f} ms, "
        f"transfer p99 {result.transfer_p99_ms:.1f} ms\n"
        f"  {result.failed_count} failed, {result.retried_count} retried, "
        f"{result.wrong_total_count} wrong totals in {result.report_count} reports "
        f"(median {result.report_median_ms:.0f} ms), "
        f"final state {'correct' if result.is_final_state_correct else 'WRONG'}\n"
        f"  CPU us/tx: server {result.get_server_cpu_us():.0f} ({roles}), "
        f"pgbench {result.pgbench_cpu_us:.0f}"
    )


def load_accounts(url: str, account_count: int, scenario: Scenario = WALLET) -> float:
    """Creates the tables and returns the seconds that loading their rows took."""
    run_command(*build_psql_command(url), "-f", scenario.directory / "schema.sql")
    return scenario.load_rows(url, account_count)


def build_pgbench_command(url: str, workload: Workload, share: int, log_prefix: Path) -> list[str]:
    """Returns the command for 1 / `share` of the clients. It outlasts the measurement by 1 s."""
    if level := workload.scenario.isolation_level:
        setting = "default_transaction_isolation=" + level.replace(" ", "\\ ")
        url = set_url_parameter(url, "options", f"-c {setting}")
    return [
        str(POSTGRES_BINARY_DIRECTORY / "pgbench"),
        "--no-vacuum",
        f"--protocol={workload.protocol}",
        f"--client={math.ceil(workload.client_count / share)}",
        f"--jobs={math.ceil(workload.thread_count / share)}",
        f"--time={workload.warmup_s + workload.duration_s + 1}",
        f"--define=account_count={workload.account_count}",
        "--define=step=0",
        "--max-tries=10",
        "--failures-detailed",
        "--random-seed=rand",
        "--progress=1",
        "--progress-timestamp",
        "--log",
        "--sampling-rate=0.25",
        *([f"--rate={workload.rate / share}"] if workload.rate else []),
        f"--log-prefix={log_prefix}",
        *(
            f"--file={workload.scenario.directory / name}.pgbench@{weight}"
            for name, weight in workload.scenario.script_weights.items()
        ),
        url,
    ]


def repeat_report(url: str, sql: str, stop: threading.Event) -> list[tuple[str, float]]:
    """Returns the row and the milliseconds of each report, of which there is at least one."""
    reports: list[tuple[str, float]] = []
    with subprocess.Popen(
        build_psql_command(url), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as psql:
        assert psql.stdin is not None and psql.stdout is not None
        while not (reports and stop.is_set()):
            start_time = time.monotonic()
            psql.stdin.write(f"BEGIN ISOLATION LEVEL REPEATABLE READ;\n{sql};\nCOMMIT;\n")
            psql.stdin.flush()
            row = psql.stdout.readline()
            if not row:
                raise BenchmarkError("the report failed")
            reports.append((row.strip(), 1000 * (time.monotonic() - start_time)))
    return reports


def count_commits(output: str, start_time: float, end_time: float) -> float:
    """Integrates pgbench's progress lines over the interval between two Unix times."""
    commit_count = 0.0
    previous_time = None
    for time_text, tps_text in re.findall(r"^progress: ([\d.]+) s, ([\d.]+) tps", output, re.M):
        line_time = float(time_text)
        interval_start = max(line_time - 1 if previous_time is None else previous_time, start_time)
        commit_count += float(tps_text) * max(0.0, min(line_time, end_time) - interval_start)
        previous_time = line_time
    return commit_count


def read_latencies(directory: Path, start_time: float, end_time: float) -> list[tuple[int, float]]:
    """Returns the script index and the milliseconds of each sampled commit in the interval."""
    latencies = []
    for log_file in directory.glob("latency.*"):
        for line in log_file.read_text().splitlines():
            _, _, latency_us, script_index, seconds, microseconds = line.split()[:6]
            if latency_us.isdigit() and (
                start_time <= int(seconds) + int(microseconds) / 1e6 < end_time
            ):
                latencies.append((int(script_index), int(latency_us) / 1000))
    return latencies


def compute_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1] if values else math.nan


def sum_summary_counts(outputs: list[str], label: str) -> int:
    matches = [re.search(rf"^number of {label}: (\d+)", output, re.M) for output in outputs]
    if None in matches:
        raise BenchmarkError(f"pgbench did not print the number of {label}")
    return sum(int(match[1]) for match in matches if match)


@dataclass(frozen=True)
class Measurement:
    start_time: float
    end_time: float
    cpu_seconds_by_role: dict[str, float]
    pgbench_outputs: list[str]


def run_pgbench(server: Server, workload: Workload, directory: Path) -> Measurement:
    """Runs one pgbench process per URL, with their output and latency logs in `directory`."""
    output_files = [directory / f"output{index}" for index in range(len(server.urls))]
    with contextlib.ExitStack() as cleanup:
        processes = []
        for url, output_file in zip(server.urls, output_files):
            command = build_pgbench_command(url, workload, len(server.urls), directory / "latency")
            output = cleanup.enter_context(output_file.open("w"))
            process = cleanup.enter_context(subprocess.Popen(command, stdout=output, stderr=output))
            cleanup.callback(process.kill)
            processes.append(process)
        roles = {**server.process_ids_by_role, "pgbench": [process.pid for process in processes]}
        # The first progress line follows all logins and up to 1 s of load.
        for process, output_file in zip(processes, output_files):
            while process.poll() is None and "progress: " not in output_file.read_text():
                time.sleep(0.01)
        time.sleep(workload.warmup_s - 1)
        start_time, start_cpu = time.time(), measure_cpu_seconds(roles)
        time.sleep(workload.duration_s)
        end_time, end_cpu = time.time(), measure_cpu_seconds(roles)
        for process, output_file in zip(processes, output_files):
            if process.wait() != 0:
                errors = re.findall(r"^pgbench: error: .*", output_file.read_text(), re.M)
                raise BenchmarkError(f"pgbench exited with {process.returncode}: {errors[:3]}")
    cpu_seconds = {role: end_cpu[role] - start_cpu[role] for role in roles}
    return Measurement(start_time, end_time, cpu_seconds, [f.read_text() for f in output_files])


def check_final_state(url: str, workload: Workload) -> bool:
    queries = [workload.scenario.total_sql, *workload.scenario.final_checks]
    with ThreadPoolExecutor() as pool:
        total, *violation_counts = pool.map(lambda sql: run_sql(url, sql), queries)
    return workload.is_total_correct(total) and all(count == "0" for count in violation_counts)


def run_workload(server: Server, workload: Workload) -> RunResult:
    stop = threading.Event()
    total_sql = workload.scenario.total_sql
    with tempfile.TemporaryDirectory(prefix="pgbench-") as directory, ThreadPoolExecutor() as pool:
        report_future = pool.submit(repeat_report, server.urls[0], total_sql, stop)
        try:
            measurement = run_pgbench(server, workload, Path(directory))
        finally:
            stop.set()
        interval = (measurement.start_time, measurement.end_time)
        latencies = read_latencies(Path(directory), *interval)
    reports = report_future.result()
    outputs = measurement.pgbench_outputs
    commit_count = sum(count_commits(output, *interval) for output in outputs)
    if commit_count == 0:
        raise BenchmarkError("no transaction committed in the measured interval")
    cpu_us = {
        role: 1e6 * seconds / commit_count
        for role, seconds in measurement.cpu_seconds_by_role.items()
    }
    all_ms = [latency for _, latency in latencies]
    transfer_ms = [latency for script, latency in latencies if script == TRANSFER_SCRIPT_INDEX]
    return RunResult(
        tps=commit_count / (measurement.end_time - measurement.start_time),
        p50_ms=compute_quantile(all_ms, 0.5),
        p99_ms=compute_quantile(all_ms, 0.99),
        transfer_p99_ms=compute_quantile(transfer_ms, 0.99),
        failed_count=sum_summary_counts(outputs, "failed transactions"),
        retried_count=sum_summary_counts(outputs, "transactions retried"),
        report_count=len(reports),
        wrong_total_count=sum(not workload.is_total_correct(row) for row, _ in reports),
        report_median_ms=compute_quantile([latency for _, latency in reports], 0.5),
        is_final_state_correct=check_final_state(server.urls[0], workload),
        pgbench_cpu_us=cpu_us.pop("pgbench"),
        server_cpu_us_by_role=cpu_us,
    )
