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
USER = "postgres" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.


class PostgresqlServer:
    def __init__(self, directory, port, options):
        self.directory = directory
        self.port = port
        self.options = options
        self.url = f"postgresql://postgres:{PASSWORD}@127.0.0.1:{port}/postgres"

    def run_program(self, program, *arguments):
        subprocess.run([PROGRAM_DIRECTORY / program, "--pgdata=data", *arguments], user=USER,
                       cwd=self.directory, env={**os.environ, "HOME": str(self.directory)},
                       check=True, stdout=subprocess.DEVNULL)

    def start(self):
        self.run_program(
            "pg_ctl", "start", "--log=server.log", "-o",
            f"-h 127.0.0.1 -p {self.port} -k '' -c fsync=off -c timezone=UTC -c wal_level=logical "
            f"-c max_connections=200 -c wal_retrieve_retry_interval=200 {self.options}")

    def crash(self):
        """Stops it without a checkpoint."""
        self.run_program("pg_ctl", "stop", "--mode=immediate")

    def read_log(self):
        return (self.directory / "server.log").read_text(errors="replace")


@contextlib.contextmanager
def run_postgresql_server(options=""):
    """Yields a server with SCRAM authentication, the C collation and the zone UTC."""
    with tempfile.TemporaryDirectory() as directory, reserve_ports(1) as port:
        server = PostgresqlServer(Path(directory), port, options)
        Path(directory, "password").write_text(PASSWORD)
        if USER:
            shutil.chown(directory, USER)
            shutil.chown(Path(directory, "password"), USER)
        server.run_program("initdb", "--username=postgres", "--pwfile=password", "--no-sync",
                           "--auth=scram-sha-256", "--encoding=UTF8", "--locale=C")
        server.start()
        try:
            yield server
        finally:
            server.crash()


@contextlib.contextmanager
def run_postgresql():
    """Yields the URL of such a server."""
    with run_postgresql_server() as server:
        yield server.url
