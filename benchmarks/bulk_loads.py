#!/usr/bin/python3
"""Times COPY, CREATE INDEX and streaming with several key types on PostgreSQL and on Snapshard.

Both systems keep three copies of the data. Each case starts new servers under $TMPDIR, and all
systems must give the same answer to its check. A cell lists every round as "seconds (CPU seconds)".
"""

import argparse
import random
import re
import subprocess
import tempfile
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from commands import BenchmarkError, build_psql_command, run_sql, set_sslmode
from options import parse_positive_integer
from servers import Server
from system_comparison import add_system_options, print_table, start_server

SORTED_TABLE = "CREATE TABLE t (id bigint PRIMARY KEY, amount bigint, merchant int, name text)"
RANDOM_TABLE = (
    "CREATE TABLE t (id uuid {}, amount numeric(18, 2), merchant int, name text {}, at timestamptz)"
)
UUID_TABLE = RANDOM_TABLE.format("PRIMARY KEY", "")
CHECK_SQL = """SELECT count(*), sum(amount), min(name), max(name),
                      (SELECT sum(amount) FROM t WHERE merchant = 7) FROM t"""


@dataclass(frozen=True)
class Case:
    """Creates table t, copies a file into it, and then runs further timed statements by name."""

    schema: str
    file_name: str
    statements: dict[str, str]


CASES = {
    "sorted bigint": Case(
        SORTED_TABLE,
        "sorted.text",
        {
            "COPY out": "COPY t TO STDOUT",
            "SELECT a million rows": "SELECT * FROM t LIMIT 1000000",
            "CREATE INDEX": "CREATE INDEX ON t (merchant)",
        },
    ),
    "sorted bigint, CSV": Case(SORTED_TABLE, "sorted.csv", {}),
    "random uuid": Case(
        UUID_TABLE,
        "random.text",
        {
            "COPY out": "COPY t TO STDOUT",
            "CREATE INDEX": "CREATE INDEX ON t (merchant)",
            "CREATE UNIQUE INDEX": "CREATE UNIQUE INDEX ON t (name)",
        },
    ),
    "random text": Case(RANDOM_TABLE.format("", "PRIMARY KEY"), "random.text", {}),
    "random uuid, index": Case(f"{UUID_TABLE}; CREATE INDEX ON t (merchant)", "random.text", {}),
    "random uuid, unique text": Case(
        RANDOM_TABLE.format("PRIMARY KEY", "UNIQUE"), "random.text", {}
    ),
}


def write_files(directory: Path, row_count: int) -> None:
    """The rows with random keys are three times as wide, so there are half as many."""
    numbers = range(row_count)
    with (directory / "sorted.text").open("w") as rows:
        rows.writelines(f"{number}\t1000000\t{number % 9973}\tactive\n" for number in numbers)
    with (directory / "sorted.csv").open("w") as rows:
        rows.writelines(f'{number},1000000,{number % 9973},"a, b"\n' for number in numbers)
    generator = random.Random(1)
    with (directory / "random.text").open("w") as rows:
        rows.writelines(
            f"{uuid.UUID(int=generator.getrandbits(128))}\t{generator.randrange(10**8) / 100:.2f}\t"
            f"{generator.randrange(50_000)}\tuser{generator.getrandbits(64):x}@example.com\t"
            f"2026-03-{1 + number % 28:02} 10:{number % 60:02}:11+00\n"
            for number in range(row_count // 2)
        )


def run_case(server: Server, case: Case, directory: Path) -> Iterator[tuple[str, str]]:
    url = set_sslmode(server.urls[0], "disable")
    run_sql(url, case.schema)
    file = directory / case.file_name
    load = f"\\copy t from '{file}' (FORMAT {file.suffix[1:]})"
    for name, statement in {"COPY in": load, **case.statements}.items():
        start_cpu = server.measure_total_cpu_seconds()
        start_time = time.monotonic()
        command = [*build_psql_command(url), "-c", statement]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        seconds = time.monotonic() - start_time
        cpu_seconds = server.measure_total_cpu_seconds() - start_cpu
        yield name, f"{seconds:.2f} ({cpu_seconds:.0f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_system_options(parser)
    parser.add_argument("--rows", type=parse_positive_integer, default=4_000_000)
    parser.add_argument("--filter", default="", help="a pattern for the names of the cases")
    arguments = parser.parse_args()

    results: dict[tuple[str, str], list[str]] = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="rows-") as directory:
        write_files(Path(directory), arguments.rows)
        for case_name in filter(re.compile(arguments.filter).search, CASES):
            answers = set()
            for system in arguments.systems * arguments.rounds:
                with start_server(system, arguments.port) as server:
                    for name, result in run_case(server, CASES[case_name], Path(directory)):
                        results[f"{case_name}: {name}", system].append(result)
                    answers.add(run_sql(server.urls[0], CHECK_SQL))
            if len(answers) > 1:
                raise BenchmarkError(f"the answers of case {case_name} differ: {answers}")
    print_table(arguments.systems, results)


if __name__ == "__main__":
    main()
