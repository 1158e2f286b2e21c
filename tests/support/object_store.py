"""A MinIO server on loopback, from conda-forge unless it is installed."""

import contextlib
import http.client
import shutil
import subprocess

import pytest

from support.cluster import REPOSITORY, wait_until
from support.ports import reserve_ports

ACCESS_KEY, SECRET_KEY = "archiver", "secret/with+symbols"


def find_minio():
    if binary := shutil.which("minio"):
        return binary
    prefix = REPOSITORY / "build/external/minio"
    if not (prefix / "bin/minio").exists():
        if shutil.which("micromamba") is None:
            pytest.skip("neither minio nor micromamba is installed")
        command = ["micromamba", "create", "-y", "-p", prefix, "-c", "conda-forge", "minio-server"]
        subprocess.run(command, check=True, capture_output=True)
    return prefix / "bin/minio"


def is_ready(port):
    """MinIO listens before it is initialized."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        try:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        except OSError:
            return False


@contextlib.contextmanager
def run_object_store(directory):
    """Yields the server's process, the URL of an empty bucket, and a file with its credentials."""
    (directory / "objects/bucket").mkdir(parents=True)
    credentials_file = directory / "credentials"
    credentials_file.touch(mode=0o600)
    credentials_file.write_text(f"{ACCESS_KEY}:{SECRET_KEY}\n")
    environment = {"HOME": directory, "MINIO_ROOT_USER": ACCESS_KEY, "MINIO_BROWSER": "off",
                   "MINIO_ROOT_PASSWORD": SECRET_KEY, "MINIO_UPDATE": "off"}
    with reserve_ports(1) as port, (directory / "minio.log").open("w") as log_file:
        command = [find_minio(), "server", "--address", f"127.0.0.1:{port}", directory / "objects"]
        with subprocess.Popen(command, env=environment, stdout=log_file, stderr=log_file) as server:
            try:
                wait_until(lambda: is_ready(port))
                yield server, f"http://127.0.0.1:{port}/bucket", credentials_file
            finally:
                server.kill()
