"""Archives of the data directories, the configuration and a backup of a released version."""

import contextlib
import itertools
import re
import shutil
import subprocess

from support.cluster import reserve_cluster


def create_archive(archive, directory, *other_names):
    subprocess.run(["tar", "-cJf", archive, "-C", directory, "--exclude=LOG*", "data", "backup",
                    "cluster.toml", *other_names], check=True)


@contextlib.contextmanager
def extract_archive(archive, directory):
    subprocess.run(["tar", "-xof", archive, "-C", directory], check=True)
    yield directory
    shutil.rmtree(directory)


@contextlib.contextmanager
def run_archived_cluster(archive_directory, cluster_directory):
    with reserve_cluster(cluster_directory) as cluster:
        cluster.run("init", "--hosts", "127.0.0.1")  # For its secrets.
        (archive_directory / "data").rename(cluster_directory / "data")
        ports = itertools.count(cluster.first_port)
        cluster.config_file.write_text(re.sub(r"port = \d+", lambda _: f"port = {next(ports)}",
                                              (archive_directory / "cluster.toml").read_text()))
        cluster.run("up")
        yield cluster
