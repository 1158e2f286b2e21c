"""The servers and the load generator of the benchmarks that run the wallet on each system."""

import argparse
import contextlib
import json
from pathlib import Path

from commands import run_command
from local_cluster import Json
from options import DEFAULT_BINARY, add_integer_options
from servers import Server, start_postgres, start_snapshard


def add_load_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--client", type=Path, default=DEFAULT_BINARY, help="the load generator")
    add_integer_options(
        parser,
        ("--accounts", 4_000_000, "number of accounts"),
        ("--groups", 4, "Snapshard's data groups; one thread runs the transactions of each"),
        ("--warmup", 2, "seconds before each measurement"),
        ("--threads", 10, "of the load generator; each carries about 8,000 transactions/s"),
    )


def start_wallet_server(
    system: str, port: int, client_count: int, postgres_quorum: int, group_count: int
) -> contextlib.AbstractContextManager[Server]:
    """A commit of PostgreSQL waits for `postgres_quorum` of its two standbys."""
    if system != "postgres":
        topology = ["--groups", group_count, "--coordinators", 2]
        return start_snapshard(Path(system), "--port", port, *topology)
    settings = {
        "shared_buffers": "8GB",
        "max_connections": str(client_count + 20),
        "synchronous_standby_names": f"ANY {postgres_quorum} (*)",
    }
    return start_postgres(port, 2, settings)


def run_wallet(server: Server, options: argparse.Namespace, *arguments: object) -> Json:
    """Runs `snapshard bench wallet` with TLS, and returns its results."""
    url = " ".join(server.with_sslmode("require").urls)
    output = run_command(
        options.client, "bench", "wallet", "--url", url, "--json", "--quiet",
        "--accounts", options.accounts, "--threads", options.threads, *arguments,
    )  # fmt: skip
    result: Json = json.loads(output)
    return result
