"""The options, servers and output of the benchmarks that print one column per system."""

import argparse
import contextlib
from pathlib import Path

from options import DEFAULT_BINARY, add_integer_options, add_port_option
from servers import Server, start_postgres, start_snapshard


def start_server(system: str, port: int) -> contextlib.AbstractContextManager[Server]:
    if system == "postgres":
        return start_postgres(port, 2, {"shared_buffers": "1GB", "max_connections": "1100"})
    return start_snapshard(Path(system), "--port", port, "--groups", 4, "--coordinators", 1)


def add_system_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "systems",
        nargs="*",
        default=["postgres", str(DEFAULT_BINARY)],
        help='"postgres", or the path of a snapshard executable',
    )
    add_integer_options(parser, ("--rounds", 3, "runs of each system, in alternation"))
    add_port_option(parser)


def print_table(systems: list[str], results: dict[tuple[str, str], list[str]]) -> None:
    """`results` has the cells of all rounds, by case and system."""
    print("| Case |", " | ".join(Path(system).name for system in systems), "|")
    print("|---" * (len(systems) + 1) + "|")
    for name in dict.fromkeys(name for name, _ in results):
        cells = (", ".join(results[name, system]) for system in systems)
        print(f"| {name} |", " | ".join(cells), "|")
