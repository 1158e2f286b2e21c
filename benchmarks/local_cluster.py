"""A temporary local cluster with the wallet's accounts, for benchmarks that need no psql."""

import argparse
import contextlib
import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class LocalCluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory

    def run_command(self, verb: str, *arguments: object) -> str:
        command = [self.binary, "cluster", verb, "--dir", self.directory, *arguments]
        return subprocess.check_output(list(map(str, command)), text=True)

    def list_nodes(self) -> list[Json]:
        nodes: list[Json] = json.loads(self.run_command("status", "--json"))["nodes"]
        return nodes

    def build_bench_command(self, *arguments: object) -> list[str]:
        urls = self.run_command("url")
        return list(map(str, [self.binary, "bench", "wallet", "--url", urls, *arguments]))

    def set_cache_size(self, cache_size_mb: int) -> None:
        self.run_command("down")
        path = self.directory / "cluster.toml"
        text = re.sub(r"(?m)^cache_size_mb\b.*\n", "", path.read_text())
        path.write_text(f"cache_size_mb = {cache_size_mb}\n{text}")
        self.run_command("up")


def add_cluster_arguments(
    parser: argparse.ArgumentParser, account_count: int, cache_size_mb: int
) -> None:
    parser.add_argument("--binary", type=Path, default=Path("build/release/snapshard"))
    parser.add_argument("--directory", type=Path, help="parent of the temporary cluster directory")
    parser.add_argument("--port", type=int, default=7432)
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--accounts", type=int, default=account_count)
    parser.add_argument(
        "--cache-mb", type=int, default=cache_size_mb, help="of each member; 0: the default size"
    )


@contextlib.contextmanager
def start_loaded_cluster(options: argparse.Namespace) -> Iterator[LocalCluster]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="snapshard-", dir=options.directory))
    cluster = LocalCluster(options.binary.resolve(), directory / "cluster")
    try:
        cluster.run_command("up", "--groups", options.groups, "--port", options.port)
        if options.cache_mb:
            cluster.set_cache_size(options.cache_mb)
        load_arguments = ["--load", "--accounts", options.accounts, "--duration", 0, "--quiet"]
        subprocess.run(cluster.build_bench_command(*load_arguments), check=True, stdout=sys.stderr)
        yield cluster
    finally:
        cluster.run_command("down")
        shutil.rmtree(directory)


def get_resident_size_mb(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition("VmRSS:")[2].split()[0]) >> 10
