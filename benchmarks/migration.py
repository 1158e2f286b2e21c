#!/usr/bin/python3
"""Times `snapshard migrate` on the wallet. `copy` alternates it with pg_dump and pg_restore between
two PostgreSQL servers. `stream` measures the lag and the cutover at PostgreSQL's peak rate.
`restore` alternates pg_restore with one job and with --jobs, each into a new cluster.
The source and its clients get half of the cores, and the target and the tools the other half."""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

from commands import POSTGRES_BINARY_DIRECTORY, BenchmarkError, run_command, run_sql
from local_cluster import LocalCluster, start_cluster
from options import add_cluster_options, list_cluster_options
from servers import start_postgres

CORES = sorted(os.sched_getaffinity(0))
SOURCE_CORES, TARGET_CORES = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]
SOURCE_SETTINGS = {"wal_level": "logical", "shared_buffers": "1GB", "max_wal_size": "2GB",
                   "max_connections": "300"}


@contextlib.contextmanager
def use_source_cores() -> Iterator[None]:
    os.sched_setaffinity(0, SOURCE_CORES)
    try:
        yield
    finally:
        os.sched_setaffinity(0, TARGET_CORES)


def build_load_command(options: argparse.Namespace, url: str, duration_s: int) -> list[str]:
    arguments = ["bench", "wallet", "--url", url, "--pipeline", "--isolation", "read-committed"]
    arguments += ["--report", "none", "--warmup", "0", "--duration", str(duration_s)]
    return [str(options.binary), *arguments, "--connections", "200", "--threads", "2", "--quiet",
            "--json"]


@contextlib.contextmanager
def run_migration(
    options: argparse.Namespace, url: str, cluster: LocalCluster
) -> Iterator[tuple[list[str], "subprocess.Popen[str]"]]:
    """Yields the arguments for the other subcommands, and `run` after its copy."""
    password = urllib.parse.urlsplit(url).password
    password_file = cluster.directory / "source-password"
    password_file.touch(0o600)
    password_file.write_text(f"*:*:*:*:{password}\n")
    source = url.replace(f":{password}", "") + f"&passfile={password_file}"
    plan = ["--plan", str(cluster.directory / "plan.toml")]
    targets = cluster.run_command("url", "--passfile").strip()
    run_command(options.binary, "migrate", "assess", *plan, "--source", source, "--target", targets)
    command = [options.binary, "migrate", "run", *plan, "--jobs", str(options.jobs)]
    start_time = time.monotonic()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr is not None
            lines = []
            for line in process.stderr:
                if "the copy is complete" in line:
                    break
                lines.append(line)
            else:
                raise BenchmarkError("".join(lines))
            print(f"migrate: {time.monotonic() - start_time:.1f} s", flush=True)
            yield plan, process
        finally:
            process.kill()


def create_indexed_tables(url: str, table_count: int, row_count: int) -> None:
    """Each table has a primary key, two indexes and a foreign key. pg_restore with several jobs
    creates the indexes before the primary key, because their names sort first."""
    for index in range(table_count):
        run_sql(url, f"""
            CREATE TABLE t{index} (id bigint PRIMARY KEY, parent_id bigint, name text,
                                   amount bigint);
            INSERT INTO t{index} SELECT g, g, md5(g::text), g
                FROM generate_series(1, {row_count}) g;
            CREATE INDEX ON t{index} (parent_id);
            CREATE INDEX ON t{index} (name);
            ALTER TABLE t{index} ADD FOREIGN KEY (parent_id) REFERENCES t{index // 2}""")


def dump_source(url: str, job_count: int, dump_directory: Path) -> None:
    run_command(POSTGRES_BINARY_DIRECTORY / "pg_dump", "--format=directory", f"--jobs={job_count}",
                "--compress=0", "--file", dump_directory, url)


def restore_dump(url: str, job_count: int, dump_directory: Path) -> None:
    run_command(POSTGRES_BINARY_DIRECTORY / "pg_restore", "--no-owner", f"--jobs={job_count}",
                "--dbname", url, dump_directory)


def compare_restores(options: argparse.Namespace, url: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        dump_source(url, options.jobs, Path(directory, "dump"))
        for job_count in [1, options.jobs] * options.rounds:
            with start_cluster(options.binary, *list_cluster_options(options)) as cluster:
                target_url = cluster.list_urls()[0]
                start_time = time.monotonic()
                restore_dump(target_url, job_count, Path(directory, "dump"))
                print(f"pg_restore -j{job_count}: {time.monotonic() - start_time:.1f} s",
                      flush=True)


def compare_copies(options: argparse.Namespace, url: str) -> None:
    for _ in range(options.rounds):
        with start_postgres(options.source_port + 1, 0, SOURCE_SETTINGS) as target, \
                tempfile.TemporaryDirectory() as directory:
            start_time = time.monotonic()
            dump_source(url, options.jobs, Path(directory, "dump"))
            restore_dump(target.urls[0], options.jobs, Path(directory, "dump"))
            print(f"pg_dump and pg_restore: {time.monotonic() - start_time:.1f} s", flush=True)
        with start_cluster(options.binary, *list_cluster_options(options)) as cluster:
            with run_migration(options, url, cluster) as (plan, _):
                print(run_command(options.binary, "migrate", "verify", *plan), flush=True)
                run_command(options.binary, "migrate", "cleanup", *plan)


def measure_stream(options: argparse.Namespace, url: str) -> None:
    with start_cluster(options.binary, *list_cluster_options(options)) as cluster, \
            run_migration(options, url, cluster) as (plan, process):
        assert process.stderr is not None
        with use_source_cores():
            load = subprocess.Popen(build_load_command(options, url, 3600),
                                    stdout=subprocess.DEVNULL,
                                    stderr=subprocess.DEVNULL)
        try:
            commit_query = "SELECT xact_commit FROM pg_stat_database WHERE datname = 'postgres'"
            start_time, start_count = time.monotonic(), int(run_sql(url, commit_query))
            lags, rates = [], []
            while time.monotonic() < start_time + options.duration:
                line = process.stderr.readline()
                if not (match := re.search(r"lag ([\d.]+) s.* (\d+) transactions/s", line)):
                    raise BenchmarkError(line)
                lags.append(float(match[1]))
                rates.append(int(match[2]))
            rate = (int(run_sql(url, commit_query)) - start_count) / (time.monotonic() - start_time)
            print(f"source: {rate:.0f} transactions/s, applied: {sum(rates) / len(rates):.0f}/s, "
                  f"median lag: {sorted(lags)[len(lags) // 2]} s, largest lag: {max(lags)} s",
                  flush=True)
            subprocess.run([options.binary, "migrate", "cutover", *plan, "--jobs",
                            str(options.jobs)], check=True)
        finally:
            load.kill()
            load.wait()
        print(run_command(options.binary, "migrate", "verify", *plan), flush=True)


def load_source(options: argparse.Namespace, url: str) -> None:
    if options.tables:
        create_indexed_tables(url, options.tables, options.rows)
        return
    duration_s = 5 if options.mode == "stream" else options.duration
    result = json.loads(run_command(*build_load_command(options, url, duration_s),
                                    "--load", "--accounts", options.accounts))
    print(f"source alone: {result['tps']:.0f} transactions/s", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    modes = {"copy": compare_copies, "stream": measure_stream, "restore": compare_restores}
    parser.add_argument("mode", choices=modes)
    parser.add_argument("--accounts", type=int, default=4_000_000)
    parser.add_argument("--tables", type=int, help="number of indexed tables to use in place of "
                                                   "the wallet, with `copy` or `restore`")
    parser.add_argument("--rows", type=int, default=150_000, help="in each of --tables")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--source-port", type=int, default=5500)
    parser.add_argument("--duration", type=int, default=30,
                        help="seconds of load: before a copy or a dump, or during the stream")
    parser.add_argument("--rounds", type=int, default=3, help="of `copy` or `restore`")
    options = parser.parse_args()
    if options.tables and options.mode == "stream":
        parser.error("`stream` runs the wallet, so it does not accept --tables")
    options.binary = options.binary.resolve()
    # The subscription looks for a client certificate there, and the server can be another user.
    os.environ["HOME"] = "/nonexistent"
    with contextlib.ExitStack() as stack:
        with use_source_cores():
            url = stack.enter_context(start_postgres(options.source_port, 0,
                                                     SOURCE_SETTINGS)).urls[0]
            load_source(options, url)
        run_sql(url, "VACUUM ANALYZE")
        modes[options.mode](options, url)
    return 0


if __name__ == "__main__":
    sys.exit(main())
