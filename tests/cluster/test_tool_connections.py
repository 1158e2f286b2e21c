"""The URLs that `cluster url` prints, and which servers `backup`, `restore` and `bench` trust."""

import contextlib
import shutil
import socket
import socketserver
import ssl
import struct
import subprocess
import threading
from pathlib import Path

import psycopg
import pytest

from support.cluster import BINARY, reserve_cluster, run_snapshard
from support.wire import encode_message

CLEARTEXT_PASSWORD_REQUEST = encode_message("R", struct.pack("!i", 3))


def create_certificate(directory, name, *options):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj",
                    f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt", *options],
                   cwd=directory, check=True, capture_output=True)
    return directory / f"{name}.crt"


@contextlib.contextmanager
def run_mock_server(certificate_file):
    """Yields the port of a TLS 1.2 server that asks for a cleartext password, and its input."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.load_cert_chain(certificate_file, certificate_file.with_suffix(".key"))
    received_data = bytearray()

    def serve_client(client, *_):
        with contextlib.suppress(OSError):
            client.recv(8)
            client.sendall(b"S")
            with context.wrap_socket(client, server_side=True) as stream:
                received_data.extend(stream.recv(4096))
                stream.sendall(CLEARTEXT_PASSWORD_REQUEST)
                received_data.extend(stream.recv(4096))

    with socketserver.TCPServer(("127.0.0.1", 0), serve_client) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield server.server_address[1], received_data
        finally:
            server.shutdown()


@pytest.fixture(scope="module")
def backup_directory(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("backup")
    cluster.connect().execute("CREATE TABLE events (id int);"
                              "INSERT INTO events SELECT generate_series(1, 1000)")
    run_snapshard("backup", "--url", cluster.get_urls()[0], directory)
    return directory


@pytest.fixture
def list_tool_errors(backup_directory, tmp_path):
    """Returns a function that runs each tool on its URLs, and expects a failure."""

    def run_tools(*urls):
        url_options = [f"--url={url}" for url in urls]
        results = [run_snapshard(*command, *url_options, check=False) for command in [
            ["backup", "--jobs", 1, tmp_path / "backup"], ["restore", backup_directory],
            ["bench", "wallet", "--load", "--accounts", 1000, "--duration", 0]]]
        assert all(result.returncode > 0 for result in results)
        return [result.stderr for result in results]

    return run_tools


def test_the_urls_of_two_clusters_are_refused(cluster, start_cluster, list_tool_errors):
    new_cluster = start_cluster(groups=1, coordinators=1)
    for error in list_tool_errors(*new_cluster.get_urls(), *cluster.get_urls()):
        assert "the URLs lead to different databases" in error
    assert cluster.connect().execute("SELECT count(*) FROM events").fetchone() == (1000,)
    assert new_cluster.connect().execute("TABLE snapshard_backup_steps").fetchall() == []


@pytest.mark.parametrize("variables, expected_error", [
    ("PGSSLMODE=verify-full", "require sslrootcert"),
    ("PGSSLMODE=verify-full PGSSLROOTCERT={certificate}", "certificate verify failed"),
    ("PGSSLROOTCERT={certificate}", "certificate verify failed"),
    ("HOME={home}", "certificate verify failed"),
    ("PGCHANNELBINDING=require", "channel_binding is require"),
    ("PGSSLMINPROTOCOLVERSION=TLSv1.3", "protocol version"),
    *((f"{name}={value}", name) for name, value in {
        "PGSSLMODE": "allow", "PGSSLROOTCERT": "system", "PGSSLCRL": "root.crl",
        "PGSSLCERT": "client.crt", "PGREQUIRESSL": "1", "PGGSSENCMODE": "require",
        "PGREQUIREAUTH": "gss", "PGSERVICE": "ledger", "PGHOSTADDR": "127.0.0.1"}.items()),
])
def test_a_libpq_variable_is_honored_or_refused(cluster, list_tool_errors, tmp_path, monkeypatch,
                                                variables, expected_error):
    certificate_file = cluster.directory / "server.crt"
    (tmp_path / ".postgresql").mkdir()
    shutil.copy(certificate_file, tmp_path / ".postgresql" / "root.crt")
    for assignment in variables.format(certificate=certificate_file, home=tmp_path).split():
        monkeypatch.setenv(*assignment.split("=", 1))
    with run_mock_server(create_certificate(tmp_path, "mock")) as (port, _):
        for error in list_tool_errors(f"postgresql://snapshard:secret@127.0.0.1:{port}"):
            assert expected_error in error


def test_verify_does_not_retry_after_a_refused_variable(cluster, monkeypatch):
    monkeypatch.setenv("PGOPTIONS", "-c search_path=ledger")
    result = run_snapshard("cluster", "verify", "--dir", cluster.directory, "--timeout", 3600,
                           check=False, timeout=30)
    assert result.returncode == 1 and "PGOPTIONS" in result.stderr


def test_a_url_overrides_the_variables(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PGSSLMODE", "verify-full")
    run_snapshard("backup", "--url", cluster.get_urls()[0] + "?sslmode=disable", tmp_path / "first")
    monkeypatch.setenv("PGSSLROOTCERT", str(cluster.directory / "server.crt"))
    monkeypatch.setenv("PGSSLMINPROTOCOLVERSION", "TLSv1.3")
    monkeypatch.setenv("PGDATABASE", "other")
    run_snapshard("backup", "--url", cluster.get_urls()[0], tmp_path / "second")


@pytest.mark.parametrize("is_self_signed", [True, False])
def test_a_printed_url_gives_the_password_only_to_its_cluster(tmp_path, is_self_signed):
    directory = tmp_path / "a b&c"
    directory.mkdir()
    password = "back\\slash:colon"
    (directory / "password").write_text(password)
    (directory / "password").chmod(0o600)
    mock_certificate_file = create_certificate(directory, "root")
    if not is_self_signed:
        create_certificate(directory, "server", "-CA", "root.crt", "-CAkey", "root.key")
    with reserve_cluster(directory) as cluster:
        cluster.run("up", "--groups", 1, "--coordinators", 1, "--port", cluster.first_port)
        cluster.run("add-coordinator", "--host", "127.0.0.2")
        config = cluster.config_file.read_text()
        cluster.config_file.write_text(config.replace("127.0.0.2", "sql.invalid"))
        remote_url = cluster.get_urls()[1]
        cluster.config_file.write_text(config)

        def check_url(url):
            psycopg.connect(url, hostaddr="127.0.0.1", port=cluster.first_port).close()
            with (run_mock_server(mock_certificate_file) as (port, received_data),
                  pytest.raises(psycopg.OperationalError)):
                psycopg.connect(url, hostaddr="127.0.0.1", port=port)
            assert password.encode() not in received_data

        check_url(remote_url)
        url = cluster.run("url", "--passfile").stdout.split()[0]
        assert "colon" not in url
        check_url(url)
        run_snapshard("backup", "--url", url, tmp_path / "backup")


def test_a_tool_removes_the_password_from_its_arguments(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"postgresql://snapshard:hunter2@127.0.0.1:{server.getsockname()[1]}"
        with subprocess.Popen([BINARY, "backup", "--url", url, tmp_path]) as process:
            with server.accept()[0]:
                assert "hunter2" not in Path(f"/proc/{process.pid}/cmdline").read_text()
