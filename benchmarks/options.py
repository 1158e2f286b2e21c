"""The command-line options that several benchmarks have."""

import argparse
from pathlib import Path

DEFAULT_BINARY = Path(__file__).resolve().parent.parent / "build" / "release" / "snapshard"
DEFAULT_PORT = 25432


def parse_positive_integer(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text} is not a positive integer")
    return int(text)


def add_integer_options(
    parser: argparse.ArgumentParser, *options: tuple[str, int | None, str]
) -> None:
    """Each of `options` is the name, the default and the description of a positive integer."""
    for name, default, description in options:
        parser.add_argument(name, type=parse_positive_integer, default=default, help=description)


def add_port_option(parser: argparse.ArgumentParser) -> None:
    add_integer_options(parser, ("--port", DEFAULT_PORT, "first of the loopback ports to use"))


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="snapshard executable")
    add_port_option(parser)
    add_integer_options(
        parser,
        ("--groups", 4, "Snapshard's data groups"),
        ("--coordinators", 2, "Snapshard's coordinators"),
        ("--event-loops", None, "of each coordinator; None is Snapshard's default"),
    )


def list_cluster_options(options: argparse.Namespace) -> list[object]:
    """Converts the values of add_cluster_options() to those of `snapshard cluster up`."""
    return [
        "--port", options.port, "--groups", options.groups, "--coordinators", options.coordinators,
        *(["--event-loops", options.event_loops] if options.event_loops else []),
    ]  # fmt: skip
