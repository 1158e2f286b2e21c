#!/usr/bin/python3
"""Times DDL on wide tables and in a large catalog.

Each line has the elapsed time, and the CPU time of all coordinators and manager members.
"""

import argparse
import time
from collections.abc import Iterator

import psycopg

from local_cluster import start_cluster
from options import add_cluster_options, add_integer_options, list_cluster_options
from processes import measure_cpu_seconds

COLUMN_COUNT = 1600
BATCH_TABLE_COUNT = 1000


def generate_cases(table_count: int) -> Iterator[tuple[str, list[str]]]:
    for column in ["int DEFAULT 1", "serial", "int CHECK (c{0} > 0)", "int UNIQUE"]:
        columns = ", ".join(f"c{n} {column.format(n)}" for n in range(COLUMN_COUNT))
        yield (f"{COLUMN_COUNT} columns of {column.format('')}",
               [f"BEGIN; CREATE TABLE wide ({columns}); ROLLBACK"])
    yield "CREATE SCHEMA", ["CREATE SCHEMA s"]
    for first in range(0, table_count, BATCH_TABLE_COUNT):
        yield (f"{BATCH_TABLE_COUNT} tables after {first}",
               [f"CREATE TABLE s.t{n} (id serial PRIMARY KEY, code text UNIQUE)"
                for n in range(first, first + BATCH_TABLE_COUNT)])
    yield "DROP SCHEMA", ["DROP SCHEMA s CASCADE"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    add_integer_options(parser, ("--tables", 4000, "tables to create"))
    options = parser.parse_args()
    with start_cluster(options.binary, *list_cluster_options(options)) as cluster:
        pids = {"all": [node["pid"] for node in cluster.list_nodes() if node["role"] != "data"]}
        with psycopg.connect(cluster.list_urls()[0], autocommit=True) as connection:
            for name, statements in generate_cases(options.tables):
                start_cpu_seconds, start_time = measure_cpu_seconds(pids)["all"], time.monotonic()
                try:
                    for statement in statements:
                        connection.execute(statement)
                except psycopg.errors.SerializationFailure as error:
                    name += f" (failed: {error})"
                    connection.execute("ROLLBACK")
                seconds = time.monotonic() - start_time
                cpu_seconds = measure_cpu_seconds(pids)["all"] - start_cpu_seconds
                print(f"{name}: {seconds:.3f} s, {cpu_seconds:.2f} CPU s", flush=True)


if __name__ == "__main__":
    main()
