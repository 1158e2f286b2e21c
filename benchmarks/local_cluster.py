"""Starts a temporary Snapshard cluster on loopback. Needs only the executable."""

import contextlib
import json
import re
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from commands import BenchmarkError, run_command, set_sslmode
from processes import create_server_directory

Json = dict[str, Any]


def read_metrics(node: Json) -> dict[str, float]:
    """Returns the samples of `node`, an entry of list_nodes(), by their name and labels."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['metrics_address']}/metrics", timeout=10) as response:
        lines = response.read().decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


@dataclass(frozen=True)
class LocalCluster:
    binary: Path
    directory: Path

    def run_command(self, verb: str, *arguments: object) -> str:
        return run_command(self.binary, "cluster", verb, "--dir", self.directory, *arguments)

    def list_nodes(self) -> list[Json]:
        nodes: list[Json] = json.loads(self.run_command("status", "--json"))["nodes"]
        return nodes

    def list_urls(self) -> list[str]:
        return self.run_command("url").split()

    def build_bench_command(
        self, *arguments: object, sslmode: str = "", client: Path | None = None
    ) -> list[str]:
        """`client` is the load generator's executable, if it is not the cluster's."""
        urls = " ".join(set_sslmode(url, sslmode) if sslmode else url for url in self.list_urls())
        return list(map(str, [client or self.binary, "bench", "wallet", "--url", urls, *arguments]))

    def set_cache_size(self, cache_size_mb: int) -> None:
        self.restart_with_setting("cache_size_mb", cache_size_mb)

    def restart_with_setting(self, key: str, value: int | str) -> None:
        self.run_command("down")
        path = self.directory / "cluster.toml"
        text = re.sub(rf"(?m)^{key}\b.*\n", "", path.read_text())
        path.write_text(f"{key} = {value!r}\n{text}")
        self.run_command("up")

    def load_wallet(self, account_count: int, client: Path | None = None) -> None:
        arguments = ["--load", "--accounts", account_count, "--duration", 0, "--quiet"]
        run_command(*self.build_bench_command(*arguments, sslmode="disable", client=client))


@contextlib.contextmanager
def start_cluster(
    binary: Path, *cluster_options: object, parent_directory: Path | None = None
) -> Iterator[LocalCluster]:
    """`cluster_options` are those of `cluster up`. The default `parent_directory` is $TMPDIR."""
    with create_server_directory("snapshard-", parent_directory) as directory:
        cluster = LocalCluster(binary, directory / "cluster")
        try:
            cluster.run_command("up", *cluster_options)
            yield cluster
        finally:
            # If `up` has failed, there may be no cluster, and its error is the one to report.
            with contextlib.suppress(BenchmarkError):
                cluster.run_command("down")
