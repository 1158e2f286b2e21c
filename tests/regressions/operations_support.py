"""Shared code of the reproductions of dumps."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import operator_support

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")


@contextlib.contextmanager
def start_postgresql(port, server_options=""):
    """Yields the URL of a server that listens only on a socket in its private directory."""
    user = "postgres" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.
    with tempfile.TemporaryDirectory() as directory:
        def run_program(program, *options):
            subprocess.run([PROGRAM_DIRECTORY / program, "--pgdata=data", *options], user=user, cwd=directory, check=True, stdout=subprocess.DEVNULL)

        if user:
            shutil.chown(directory, user)
        run_program("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--locale=C", "--no-sync")
        run_program("pg_ctl", "start", "--log=server.log", "-o", f"-h '' -p {port} -k {directory} -c fsync=off {server_options}")
        try:
            yield f"postgresql://postgres@/postgres?host={directory}&port={port}"
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")


def load_dump(source_url, target_url, *dump_options):
    """Loads a pg_dump of source_url into target_url, and returns the lines of psql's errors."""
    dump = operator_support.run_program("pg_dump", *dump_options, source_url).stdout
    result = subprocess.run(["psql", "--no-psqlrc", target_url], input=dump, text=True, capture_output=True, check=True)
    return [line for line in result.stderr.splitlines() if "ERROR" in line]
