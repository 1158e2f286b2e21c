#!/usr/bin/python3
"""Times each statement of a file on two servers, and checks that the results agree."""

import argparse
import json
import re
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Any

import psycopg

Connection = psycopg.Connection[tuple[Any, ...]]

SCHEMA = "query_families"
MIN_RUN_COUNT = 3
MAX_RUN_COUNT = 100
SECONDS_PER_STATEMENT = 0.5


def time_statement(connection: Connection, statement: str) -> tuple[float, object]:
    """Returns the seconds and the result of one run, which is rolled back."""
    text, _, values = statement.partition("\\bind")
    parameters = {str(index): value for index, value in enumerate(json.loads(values or "[]"), 1)}
    with connection.transaction(force_rollback=True):
        start = time.perf_counter()
        cursor = connection.execute(text, parameters or None, prepare=True)
        seconds = time.perf_counter() - start
        return seconds, Counter(cursor.fetchall()) if cursor.description else cursor.rowcount


def compare_statement(connections: list[Connection], statement: str) -> list[float]:
    """Runs on the servers alternately, and returns the median seconds of each."""
    samples: list[tuple[float, ...]] = []
    deadline = time.monotonic() + SECONDS_PER_STATEMENT
    while len(samples) < MIN_RUN_COUNT or (
        len(samples) < MAX_RUN_COUNT and time.monotonic() < deadline
    ):
        seconds, results = zip(*(time_statement(server, statement) for server in connections))
        if results[0] != results[1]:
            raise SystemExit(f"the results of {statement} differ: {results}")
        samples.append(seconds)
    return [statistics.median(column) for column in zip(*samples)]


def load_tables(connection: Connection, script: str) -> None:
    connection.execute(f"DROP SCHEMA IF EXISTS {SCHEMA} CASCADE; CREATE SCHEMA {SCHEMA}")
    for statement in script.splitlines():
        connection.execute(statement)


def compare_file(
    urls: list[str], path: Path, count: int, name_pattern: str, loads_tables: bool
) -> dict[str, float]:
    """Prints a table and returns its ratios by name. `urls` are Snapshard's and PostgreSQL's."""
    text = path.read_text()
    blocks = re.findall(r"^-- (.*)\n([^-](?:.|\n(?!--))*)", text, re.MULTILINE)
    (_, setup), *statements = [
        (name, block.replace(":count", str(count))) for name, block in blocks
    ]
    connections = [psycopg.connect(url, autocommit=True) for url in urls]
    portable_setup = setup.replace("DISTRIBUTE BY REPLICATION", "")
    for connection in connections:
        connection.execute(f"SET search_path = {SCHEMA}; SET work_mem = '64MB'")
    if loads_tables:
        for connection, script in zip(connections, (setup, portable_setup)):
            load_tables(connection, script)
    print("| Statement | Snapshard, ms | PostgreSQL, ms | Ratio |\n|---|---:|---:|---:|")
    ratios = {}
    for name, statement in statements:
        if re.search(name_pattern, name):
            seconds = compare_statement(connections, statement)
            cells = " | ".join(f"{value * 1e3:.2f}" for value in seconds)
            ratios[name] = seconds[0] / seconds[1]
            print(f"| {name} | {cells} | {ratios[name]:.1f} |", flush=True)
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("snapshard_url")
    parser.add_argument("postgresql_url")
    parser.add_argument("--accounts", type=int, default=1000)
    parser.add_argument("--skip-load", action="store_true", help="use the tables of the last run")
    parser.add_argument("--filter", default="", help="a pattern for the names of the statements")
    parser.add_argument("--file", type=Path, default=Path(__file__).with_name("query_families.sql"))
    options = parser.parse_args()
    urls = [options.snapshard_url, options.postgresql_url]
    compare_file(urls, options.file, options.accounts, options.filter, not options.skip_load)


if __name__ == "__main__":
    main()
