"""A temporary PostgreSQL server, as the reference for behavior."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from support.ports import reserve_ports

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
PASSWORD = "reference"


@contextlib.contextmanager
def run_postgresql():
    """Yields the URL of a server with SCRAM authentication, the C collation and the zone UTC."""
    user = "postgres" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.
    with tempfile.TemporaryDirectory() as directory, reserve_ports(1) as port:
        def run(program, *arguments):
            subprocess.run([PROGRAM_DIRECTORY / program, "--pgdata=data", *arguments], user=user,
                           cwd=directory, check=True, stdout=subprocess.DEVNULL)

        Path(directory, "password").write_text(PASSWORD)
        if user:
            shutil.chown(directory, user)
            shutil.chown(Path(directory, "password"), user)
        run("initdb", "--username=postgres", "--pwfile=password", "--auth=scram-sha-256",
            "--encoding=UTF8", "--locale=C", "--no-sync")
        run("pg_ctl", "start", "--log=server.log", "-o",
            f"-h 127.0.0.1 -p {port} -k '' -c fsync=off -c timezone=UTC -c max_connections=200 "
            "-c wal_level=logical -c wal_retrieve_retry_interval=200")
        try:
            yield f"postgresql://postgres:{PASSWORD}@127.0.0.1:{port}/postgres"
        finally:
            run("pg_ctl", "stop", "--mode=immediate")
