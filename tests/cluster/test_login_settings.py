"""The secrets and TLS settings that a coordinator reads at its start and at a reload."""

import contextlib
import os
import shutil

import psycopg
import pytest


@pytest.fixture
def own_cluster(start_cluster):
    return start_cluster(groups=1, coordinators=1)


def test_a_reload_replaces_the_password_and_the_certificate(cluster, own_cluster):
    old_url = own_cluster.get_urls()[0]
    old_connection = own_cluster.connect(sslmode="require")
    for name in ["password", "server.crt"]:
        shutil.copy(cluster.directory / name, own_cluster.directory)
    assert "TLS private key" in own_cluster.run("reload", check=False).stderr
    psycopg.connect(old_url).close()

    shutil.copy(cluster.directory / "server.key", own_cluster.directory)
    own_cluster.run("reload")
    for _ in range(2):  # One for each event loop.
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(old_url, sslmode="require")
    own_cluster.connect(sslmode="verify-ca", sslrootcert=cluster.directory / "server.crt",
                        channel_binding="require")
    assert old_connection.execute("SELECT 1").fetchone() == (1,)


def test_a_reload_refuses_a_changed_cluster_key(own_cluster):
    (own_cluster.directory / "cluster.key").write_text("0" * 64)
    assert "cluster key has changed" in own_cluster.run("reload", check=False).stderr


@pytest.mark.parametrize("name", ["password", "cluster.key"])
def test_a_secret_with_invisible_ends_or_other_users_is_refused(own_cluster, name):
    own_cluster.run("stop", "coordinator-0")
    path = own_cluster.directory / name
    secret = path.read_text().strip()

    def get_start_error():
        return own_cluster.run("start", "coordinator-0", check=False).stderr

    for text in [f"{secret} \n", f"\t{secret}", f"\ufeff{secret}\r\n"]:
        path.write_text(text)
        assert f'{name}" has a byte order mark, or starts or ends with white' in get_start_error()
    path.write_text(secret)
    path.chmod(0o660)
    assert "chmod 600" in get_start_error()
    path.chmod(0o600)
    with contextlib.suppress(OSError):  # Only root can change the owner.
        os.chown(path, 65534, -1)
        assert "belongs to user 65534" in get_start_error()
        os.chown(own_cluster.config_file, 65534, -1)
    own_cluster.run("start", "coordinator-0")


def test_tls_can_be_required_on_loopback(own_cluster):
    own_cluster.connect(sslmode="disable")
    config = own_cluster.config_file.read_text()
    own_cluster.config_file.write_text("allow_loopback_plaintext = false\n" + config)
    own_cluster.run("add-coordinator", "--host", "127.0.0.1")  # Rewrites and reloads the file.
    with pytest.raises(psycopg.OperationalError, match="TLS is required"):
        own_cluster.connect(sslmode="disable")
    own_cluster.connect(sslmode="require")


def test_the_minimum_tls_version_of_openssl_applies(own_cluster, tmp_path, monkeypatch):
    tls_12 = {"sslmode": "require", "ssl_max_protocol_version": "TLSv1.2"}
    own_cluster.connect(**tls_12).close()
    (tmp_path / "openssl.cnf").write_text(
        "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = tls\n"
        "[tls]\nMinProtocol = TLSv1.3\n")
    monkeypatch.setenv("OPENSSL_CONF", str(tmp_path / "openssl.cnf"))
    own_cluster.run("stop", "coordinator-0")
    own_cluster.run("up")
    with pytest.raises(psycopg.OperationalError, match="SSL"):
        own_cluster.connect(**tls_12)
    own_cluster.connect(sslmode="require")
