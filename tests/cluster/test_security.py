"""Generated secrets, client TLS, and the authentication and encryption of node links."""

import contextlib
import re
import socket
import socketserver
import subprocess
import threading

import psycopg
import pytest

from support.cluster import BINARY, reserve_cluster, run_snapshard, wait_until
from support.wire import WireConnection, encode_message, encode_startup, encode_value

SECRET_FILES = ["password", "cluster.key", "server.key"]


def test_each_cluster_gets_its_own_private_secrets(cluster, start_cluster):
    other_cluster = start_cluster(groups=1, coordinators=1)
    for name in SECRET_FILES:
        path = cluster.directory / name
        assert path.stat().st_mode & 0o077 == 0
        assert path.read_text() != (other_cluster.directory / name).read_text()
    for password in ("", other_cluster.connect().info.password):
        with pytest.raises(psycopg.OperationalError, match="password"):
            cluster.connect(password=password)


def test_a_client_can_verify_the_generated_certificate(cluster):
    connection = cluster.connect(sslmode="verify-full", channel_binding="require",
                                 sslrootcert=cluster.directory / "server.crt")
    assert connection.pgconn.ssl_in_use
    assert len(connection.execute("SELECT repeat('x', 3000000)").fetchone()[0]) == 3_000_000
    assert not cluster.connect(sslmode="disable").pgconn.ssl_in_use


def test_an_operator_can_supply_a_certificate_and_a_password(tmp_path):
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -noenc -keyout server.key -out server.crt "
        "-subj /CN=db.example".split(), cwd=tmp_path, check=True, capture_output=True)
    (tmp_path / "password").write_text("p@ss/w%rd :\r\n")
    with reserve_cluster(tmp_path) as cluster:
        (tmp_path / "password").chmod(0o644)
        assert "chmod 600" in cluster.run("up", "--port", cluster.first_port, check=False).stderr
        (tmp_path / "password").chmod(0o600)
        cluster.run("up")
        connection = cluster.connect(host="db.example", hostaddr="127.0.0.1", sslmode="verify-full",
                                     sslrootcert=tmp_path / "server.crt")
        assert connection.info.password == "p@ss/w%rd :"

        cluster.run("stop", "coordinator-0")
        (tmp_path / "server.key").write_text("not a key")
        assert "TLS private key" in cluster.run("start", "coordinator-0", check=False).stderr


def read_salt(url, user):
    with WireConnection(url) as wire:
        wire.send(encode_startup(user=user))
        wire.read_messages("R")
        wire.send(encode_message("p", b"SCRAM-SHA-256\0" + encode_value("n,,n=,r=test")))
        return wire.read_message()[1].split(b",")[1]


def test_the_salt_of_an_unknown_role_is_stable_and_independent_of_passwords(start_cluster):
    cluster = start_cluster(groups=1)
    (cluster.directory / "password").write_text("another password")
    cluster.run("stop", "coordinator-1")
    cluster.run("start", "coordinator-1")
    first_url, second_url = cluster.get_urls()
    assert read_salt(first_url, "missing") == read_salt(second_url, "missing")
    assert read_salt(first_url, "missing") != read_salt(first_url, "other")

    key_file = cluster.directory / "cluster.key"
    alternate_file = cluster.directory / "cluster.key.alternate"
    alternate_file.touch(mode=0o600)
    keys = [key_file.read_text(), "1" * 64]
    for key, alternate_key in [keys, reversed(keys)]:
        key_file.write_text(key)
        alternate_file.write_text(alternate_key)
        cluster.run("reload")
    cluster.run("stop", "coordinator-1")
    cluster.run("start", "coordinator-1")
    assert read_salt(first_url, "missing") == read_salt(second_url, "missing")


def test_a_session_of_a_dropped_role_gets_nothing_of_a_new_role_with_its_name(cluster, connection):
    connection.execute("CREATE TABLE salaries (id int PRIMARY KEY, amount int);"
                       "GRANT ALL ON salaries TO PUBLIC; INSERT INTO salaries VALUES (1, 5);"
                       "CREATE USER clerk PASSWORD 'old'; CREATE USER pool PASSWORD 'pool';"
                       "GRANT clerk TO pool")
    update = "UPDATE salaries SET amount = amount + 1 WHERE id = 1"
    old_sessions = [cluster.connect(index, user="clerk", password="old") for index in (0, 1)]
    old_sessions[0].execute(update, prepare=True)
    pool = cluster.connect(user="pool", password="pool")
    pool.execute("SET ROLE clerk")
    connection.execute("DROP ROLE clerk; CREATE USER clerk PASSWORD 'new';"
                       "REVOKE ALL ON salaries FROM PUBLIC; GRANT ALL ON salaries TO clerk")

    new_session = cluster.connect(user="clerk", password="new")
    assert new_session.execute(
        "SELECT query FROM pg_stat_activity WHERE pid = %s", [old_sessions[0].info.backend_pid]
    ).fetchall() == [("<insufficient privilege>",)]
    for session in old_sessions:
        with pytest.raises(psycopg.OperationalError, match='role "clerk" was dropped'):
            session.execute(update, prepare=True)
        assert session.closed
    for query in (update, f"BEGIN; SAVEPOINT s; RESET ROLE; SELECT 1; ROLLBACK TO s; {update}"):
        with pytest.raises(psycopg.errors.UndefinedObject, match='role "clerk" was dropped'):
            pool.execute(query)
    pool.execute("ROLLBACK; RESET ROLE")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        pool.execute("SET ROLE clerk")
    assert new_session.execute("SELECT amount FROM salaries").fetchall() == [(6,)]


def test_a_dropped_role_that_a_savepoint_restores_creates_no_view(cluster, connection):
    connection.execute("CREATE TABLE requests (id int);"
                       "GRANT ALL ON requests TO PUBLIC; CREATE SCHEMA shared;"
                       "GRANT ALL ON SCHEMA shared TO PUBLIC; CREATE ROLE interns;"
                       "CREATE USER intern PASSWORD 'intern' IN ROLE interns")
    intern = cluster.connect(user="intern", password="intern")
    intern.execute("BEGIN; SET ROLE interns; SAVEPOINT s; RESET ROLE")
    connection.execute("DROP ROLE interns")
    intern.execute("LOCK TABLE requests; ROLLBACK TO s")  # The lock renews the catalog.
    with pytest.raises(psycopg.errors.UndefinedObject, match='role "interns" was dropped'):
        intern.execute("CREATE VIEW shared.requests AS TABLE public.requests; COMMIT")


def test_an_open_transaction_reads_no_new_table_with_a_lost_privilege(cluster, connection):
    connection.execute("CREATE TABLE bonuses (id int PRIMARY KEY); CREATE TABLE holidays (id int);"
                       "INSERT INTO bonuses VALUES (1); CREATE VIEW payouts AS TABLE bonuses;"
                       "CREATE USER trainee PASSWORD 'a'; GRANT ALL ON holidays TO trainee")
    trainee = cluster.connect(1, user="trainee", password="a")
    for statement in ["TABLE bonuses", "TABLE payouts", "SELECT * FROM bonuses FOR UPDATE",
                      "INSERT INTO holidays VALUES (1); SELECT * FROM bonuses WHERE id = 1",
                      "UPDATE bonuses SET id = 1 WHERE id = 1 RETURNING id",
                      "INSERT INTO bonuses VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1 "
                      "RETURNING id"]:
        connection.execute("GRANT ALL ON bonuses, payouts TO trainee")
        trainee.execute("BEGIN; TABLE holidays")
        connection.execute("REVOKE ALL ON bonuses, payouts FROM trainee")
        assert trainee.execute("TABLE holidays").fetchall() == []
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            trainee.execute(statement)
        trainee.execute("ROLLBACK")


def test_an_open_transaction_commits_no_write_with_a_lost_privilege(cluster, connection):
    connection.execute("CREATE TABLE orders (id int); CREATE ROLE sales; CREATE ROLE staff;"
                       "GRANT ALL ON orders TO sales; CREATE USER agent PASSWORD 'a' IN ROLE staff")
    agent = cluster.connect(1, user="agent", password="a")
    for grant, revocation in [("GRANT sales TO staff", "REVOKE sales FROM staff"),
                              ("ALTER USER agent SUPERUSER", "ALTER USER agent NOSUPERUSER"),
                              ("GRANT sales TO agent", "DROP USER agent")]:
        connection.execute(grant)
        agent.execute("BEGIN; INSERT INTO orders VALUES (1)")
        connection.execute("CREATE ROLE unrelated IN ROLE sales; DROP ROLE unrelated")
        agent.execute("COMMIT")
        agent.execute("BEGIN; SELECT 1")
        connection.execute(revocation)
        with pytest.raises(psycopg.errors.SerializationFailure):
            agent.execute("INSERT INTO orders VALUES (2); COMMIT")
    assert connection.execute("TABLE orders").fetchall() == [(1,)] * 3


def test_passwords_are_normalized_as_libpq_does(cluster, connection):
    connection.execute("CREATE USER traveler")
    passwords = [
        "no\u00a0break", "soft\u00adhyphen", "zero\u200bwidth", "\u00e9", "e\u0301", "\u2168\ufb01",
        "a\u0302\u0323", "a\u0305\u0301", "\u1112\u1161\u11ab", "\ud558\u11ab", "\uff76\uff9e",
        "\u0958", "\u0301a", "\u05d0\u00a0\u05d1",
        # SASLprep fails on these, so they are used unchanged.
        "\u00ad", "\u00a0\u0007", "\u00a0\U0001f600", "\u05d0\u00a0a", "\u05d0\u00a0", "a\u0340"]
    for password in passwords:
        connection.execute(f"ALTER USER traveler PASSWORD '{password}'")
        cluster.connect(user="traveler", password=password).close()


def test_backup_and_restore_read_the_password_as_libpq_does(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(groups=1, coordinators=1)
    password = cluster.connect().info.password
    url = cluster.get_urls()[0].replace(f":{password}", "")
    password_file = tmp_path / "pgpass"
    monkeypatch.delenv("PGPASSWORD", raising=False)
    monkeypatch.setenv("PGPASSFILE", str(password_file))
    backup = ["backup", "--url", url, tmp_path / "backup"]
    assert "no password" in run_snapshard(*backup, check=False).stderr
    password_file.write_text(
        f"# comment\n*:*:*:other:wrong\n\\*:*:*:*:wrong\n127.0.0.1:*:*:snap\\shard:{password}\n")
    password_file.chmod(0o640)
    assert "chmod 600" in run_snapshard(*backup, check=False).stderr
    password_file.chmod(0o600)
    run_snapshard(*backup)
    password_file.write_text("*:*:*:*:wrong")
    monkeypatch.setenv("PGPASSWORD", password)
    run_snapshard("restore", "--url", url, tmp_path / "backup")


def test_a_backup_can_require_channel_binding(start_cluster, tmp_path):
    url = start_cluster(groups=1, coordinators=1).run("url").stdout.strip()
    url += "?channel_binding=require"
    result = run_snapshard("backup", "--url", url + "&sslmode=disable", tmp_path / "unbound",
                           check=False)
    assert "the server does not offer it" in result.stderr
    run_snapshard("backup", "--url", url, tmp_path / "bound")


def test_a_node_with_another_cluster_key_is_refused(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.run("stop", "coordinator-0")
    (cluster.directory / "cluster.key").write_text("0" * 64)
    cluster.run("start", "coordinator-0")
    wait_until(lambda: "does not hold the same cluster key" in cluster.read_log("coordinator-0"))
    assert cluster.run("wait", "--timeout", 1, check=False).returncode == 1
    assert "cluster key" in cluster.run("switchover", "data-0-1", check=False).stderr


@contextlib.contextmanager
def record_traffic(target_address, recordings):
    """Yields the port of a TCP relay on the target's host, which records each direction."""

    def forward(source, target):
        recording = bytearray()
        recordings.append(recording)
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                recording += chunk
                target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)

    def relay(client, *_):
        with contextlib.suppress(OSError), socket.create_connection(target_address) as target:
            threading.Thread(target=forward, args=(target, client), daemon=True).start()
            forward(client, target)

    with socketserver.ThreadingTCPServer((target_address[0], 0), relay) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


@pytest.mark.parametrize("is_encrypted", [True, False])
def test_rows_between_hosts_are_encrypted(tmp_path, is_encrypted):
    with reserve_cluster(tmp_path) as cluster:
        cluster.run("init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--groups", 1,
                    "--coordinators", 1, "--coordinator-hosts", "127.0.0.4", "--event-loops", 1,
                    "--port", cluster.first_port)
        cluster.run("up", "--create")
        cluster.run("stop", "coordinator-0")
        recordings = []
        with contextlib.ExitStack() as stack:
            config = cluster.config_file.read_text()
            for host, port in re.findall(r'"(127.0.0.[123])"\nport = (\d+)', config):
                relay_port = stack.enter_context(record_traffic((host, port), recordings))
                config = config.replace(f'"{host}"\nport = {port}\n',
                                        f'"{host}"\nport = {relay_port}\n')
            if not is_encrypted:
                config = config.replace("encrypt_node_links = true", "encrypt_node_links = false")
            (tmp_path / "relayed.toml").write_text(config)
            coordinator = subprocess.Popen(
                [BINARY, "node", "--config", tmp_path / "relayed.toml", "--name", "coordinator-0"])
            try:
                cluster.run("wait")
                connection = cluster.connect()
                connection.execute("CREATE TABLE cards (number text PRIMARY KEY)")
                connection.execute("INSERT INTO cards VALUES ('card-number')")
                assert connection.execute("SELECT * FROM cards").fetchall() == [("card-number",)]
            finally:
                coordinator.kill()
                coordinator.wait()
        assert recordings
        assert any(b"card-number" in recording for recording in recordings) != is_encrypted


def test_tls_is_required_from_every_address_on_separate_hosts(tmp_path):
    # A private network namespace has addresses other than loopback, and ends its processes.
    script = """
        ip link set lo up
        for host in 1 2 3; do ip address add 192.0.2.$host dev lo; done
        "$0" cluster init --dir . --hosts 192.0.2.1,192.0.2.2,192.0.2.3 --coordinators 1 >&2
        sed -i '1i listen_host = "::"' cluster.toml
        awk '/port = / { $3 = 7000 + NR } 1' cluster.toml > distinct_ports.toml
        mv distinct_ports.toml cluster.toml
        for host in 1 2 3; do "$0" cluster up --dir . --host 192.0.2.$host --create >&2; done
        "$0" cluster wait --dir .
        url=$("$0" cluster url --dir .)
        psql -XAt "$url" -c "SELECT 'encrypted'"
        ! psql -XAt "$url&sslmode=disable" -c "SELECT 'unencrypted'" 2>&1
        ! psql -XAt "$url&sslmode=disable&hostaddr=127.0.0.1" -c "SELECT 'proxied'" 2>&1
        "$0" cluster stop --dir . coordinator-0
        sed -i 's/require_client_tls = true/require_client_tls = false/' cluster.toml
        "$0" cluster start --dir . coordinator-0
        psql -XAt "$url&sslmode=disable" -c "SELECT 'permitted'"
    """
    output = subprocess.check_output(
        ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc",
         "bash", "-ec", script, BINARY], cwd=tmp_path, text=True, timeout=300)
    first_line, *refusal, last_line = output.splitlines()
    assert (first_line, last_line) == ("encrypted", "permitted")
    assert sum("FATAL:  TLS is required" in line for line in refusal) == 2
