"""Connection limits, password expiry, the delay after failed logins, and client certificates."""

import subprocess
import time

import psycopg
import pytest

from support.cluster import wait_until


def get_login_error(cluster, coordinator_index=0, **parameters):
    """Returns an empty string if the login succeeds. Its connection then stays open."""
    try:
        cluster.connect(coordinator_index, **{"sslmode": "require", "password": "p"} | parameters)
    except psycopg.OperationalError as error:
        return str(error)
    return ""


def test_connection_limits_count_all_coordinators(cluster, connection):
    connection.execute("CREATE USER pool PASSWORD 'p' CONNECTION LIMIT 2; "
                       "CREATE USER other PASSWORD 'p'")
    connection.execute("CREATE DATABASE small CONNECTION LIMIT 1")
    first = cluster.connect(0, user="pool", password="p")
    assert get_login_error(cluster, 1, user="pool") == ""
    for index in [0, 1]:
        error = get_login_error(cluster, index, user="pool")
        assert 'too many connections for role "pool"' in error
    first.close()
    wait_until(lambda: get_login_error(cluster, 1, user="pool") == "")

    assert get_login_error(cluster, 0, user="other", dbname="small") == ""
    assert 'too many connections for database "small"' in get_login_error(
        cluster, 1, user="other", dbname="small")
    cluster.connect(dbname="small")  # A superuser has no limit.


def test_a_login_needs_connect_and_a_current_password(cluster, connection):
    connection.execute("CREATE USER visitor PASSWORD 'p' VALID UNTIL '2020-01-01'")
    connection.execute("CREATE DATABASE closed")
    assert "password authentication failed" in get_login_error(cluster, user="visitor")
    connection.execute("ALTER ROLE visitor VALID UNTIL '2100-01-01'; "
                       "REVOKE CONNECT ON DATABASE closed FROM PUBLIC")
    assert 'permission denied for database "closed"' in get_login_error(
        cluster, user="visitor", dbname="closed")
    connection.execute("GRANT CONNECT ON DATABASE closed TO visitor")
    assert get_login_error(cluster, user="visitor", dbname="closed") == ""
    connection.execute("DROP ROLE visitor; CREATE USER visitor PASSWORD 'p'")
    assert "permission denied" in get_login_error(cluster, user="visitor", dbname="closed")


def test_after_five_failures_even_the_right_password_waits(cluster, connection):
    connection.execute("CREATE USER guessed PASSWORD 'p'")
    url = cluster.get_urls()[0]
    for _ in range(5):
        start_time = time.monotonic()
        with pytest.raises(psycopg.OperationalError):
            psycopg.connect(url, user="guessed", password="wrong", sslmode="require")
    psycopg.connect(url, user="guessed", password="p").close()
    assert time.monotonic() - start_time >= 1


def create_certificate(directory, name, subject, issuer=None):
    """Returns the connection parameters that present it."""
    certificate_file, key_file = directory / f"{name}.crt", directory / f"{name}.key"
    issuer_options = ["-CA", issuer["sslcert"], "-CAkey", issuer["sslkey"]] if issuer else []
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", subject,
                    "-out", certificate_file, "-keyout", key_file, *issuer_options],
                   check=True, capture_output=True)
    return {"sslcert": certificate_file, "sslkey": key_file}


def test_client_certificates(start_cluster, tmp_path):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.connect().execute("CREATE USER service PASSWORD 'p'; CREATE ROLE disabled")
    authority = create_certificate(tmp_path, "authority", "/CN=authority")
    certificates = {name: create_certificate(tmp_path, name, f"/CN={name}", authority)
                    for name in ["service", "snapshard", "disabled", "missing"]}
    forged = create_certificate(tmp_path, "forged", "/CN=service",
                                create_certificate(tmp_path, "other", "/CN=authority"))
    config_text = cluster.config_file.read_text()

    def set_method(method):
        cluster.config_file.write_text(f'client_ca_file = "{authority["sslcert"]}"\n'
                                       f'client_authentication = "{method}"\n{config_text}')
        return cluster.run("reload", check=False).stderr

    def get_error(user, password, certificate):
        return get_login_error(cluster, user=user, password=password, **certificate)

    assert "client_authentication must be" in set_method("password")
    set_method("password_or_certificate")
    assert get_error("service", "wrong", certificates["service"]) == ""
    assert get_error("service", "p", {}) == ""
    assert "password authentication" in get_error("service", "wrong", certificates["disabled"])
    assert "password authentication" in get_error("snapshard", "wrong", certificates["snapshard"])
    for name in ["disabled", "missing"]:
        assert "not permitted to log in" in get_error(name, "wrong", certificates[name])
    assert get_error("service", "p", forged) != ""

    set_method("password_and_certificate")
    assert get_error("service", "p", certificates["service"]) == ""
    assert "password authentication" in get_error("service", "wrong", certificates["service"])
    for certificate in [{}, {"sslmode": "disable"}, certificates["disabled"]]:
        assert "requires a valid client certificate" in get_error("service", "p", certificate)
    cluster.connect()
