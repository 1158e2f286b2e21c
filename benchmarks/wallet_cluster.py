"""A local cluster with a given cache size and the wallet's accounts."""

import argparse
import contextlib
from collections.abc import Iterator
from pathlib import Path

from local_cluster import LocalCluster, start_cluster
from options import add_cluster_options, list_cluster_options


def add_wallet_options(
    parser: argparse.ArgumentParser, account_count: int, cache_size_mb: int
) -> None:
    add_cluster_options(parser)
    parser.add_argument("--directory", type=Path, help="parent of the temporary cluster directory")
    parser.add_argument("--accounts", type=int, default=account_count)
    parser.add_argument(
        "--cache-mb", type=int, default=cache_size_mb, help="of each member; 0: the default size"
    )


@contextlib.contextmanager
def start_loaded_cluster(options: argparse.Namespace) -> Iterator[LocalCluster]:
    with start_cluster(
        options.binary.resolve(), *list_cluster_options(options), parent_directory=options.directory
    ) as cluster:
        if options.cache_mb:
            cluster.set_cache_size(options.cache_mb)
        cluster.load_wallet(options.accounts)
        yield cluster
