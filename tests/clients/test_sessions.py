"""The life of a session: start-up, cancel, timeouts, retries, limits and disconnection."""

import contextlib
import resource
import socket
import ssl
import struct
import subprocess
import threading
from pathlib import Path

import psycopg
import pytest

from support.cluster import BINARY, wait_until
from support.stability import expect_stable_cluster
from support.wire import (
    COPY_DONE,
    FLUSH,
    SYNC,
    TLS_REQUEST_CODE,
    WireConnection,
    decode_fields,
    encode_bind,
    encode_close,
    encode_copy_data,
    encode_execute,
    encode_message,
    encode_parse,
    encode_query,
    encode_startup,
    encode_statement,
    send_cancel_request,
)

LARGE_RESULT_QUERY = "SELECT repeat('x', 10000) FROM generate_series(1, 1000000)"
TLS_REQUEST = encode_message("", struct.pack("!i", TLS_REQUEST_CODE))


@pytest.fixture
def open_wire(cluster):
    """Returns open(coordinator_index=0, logs_in=True), which returns a WireConnection."""
    urls = cluster.get_urls()
    with contextlib.ExitStack() as stack:
        def open_connection(coordinator_index=0, logs_in=True):
            connection = stack.enter_context(WireConnection(urls[coordinator_index]))
            return connection.log_in() if logs_in else connection

        yield open_connection


@pytest.fixture(autouse=True)
def accounts(connection):
    connection.execute("DROP TABLE IF EXISTS accounts")
    connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
    connection.execute("INSERT INTO accounts VALUES (1, 100), (2, 200)")


def get_balances(connection):
    return [row[0] for row in connection.execute("SELECT balance FROM accounts ORDER BY id")]


def get_process_id(wire):
    return int.from_bytes(wire.cancel_key[:4], "big")


def get_activity(connection, wire, columns="state"):
    query = f"SELECT {columns} FROM pg_stat_activity WHERE pid = %s"
    return connection.execute(query, [get_process_id(wire)]).fetchone()


def wait_until_running(connection, wire):
    """Waits until the statement has a snapshot, or waits to be retried."""
    columns = "state = 'active' AND (backend_xid IS NOT NULL OR xact_start IS NULL)"
    wait_until(lambda: get_activity(connection, wire, columns)[0])


def get_resident_bytes(cluster, name):
    pages = Path(f"/proc/{cluster.get_node(name)['pid']}/statm").read_text().split()[1]
    return int(pages) * resource.getpagesize()


@pytest.mark.parametrize(
    ("packet", "expected_code"),
    [
        (b"GET / HTTP/1.1\r\n\r\n", "08P01"),
        (struct.pack("!i", 4), "08P01"),
        (encode_message("", struct.pack("!i", 3 << 16) + b"user\0unterminated"), "08P01"),
        (encode_startup(version=2 << 16, user="a"), "0A000"),
        (encode_startup(database="a"), "28000"),
        (encode_startup(user=b"\xff"), "22021"),
        (encode_startup(user="a") + encode_query("SELECT 1"), "08P01"),
        (encode_startup(user="a") + b"p" + struct.pack("!i", 1 << 20), "54000"),
        (TLS_REQUEST + encode_startup(user="a"), "08P01"),
    ],
)
def test_invalid_startup_is_refused(open_wire, packet, expected_code):
    wire = open_wire(logs_in=False)
    wire.send(packet)
    assert wire.read_summaries()[-1] == f"FATAL {expected_code}"


@pytest.mark.parametrize(
    ("message", "expected_code"),
    [(encode_message("?"), "08P01"), (b"Q\0\0\0\1", "08P01"), (b"Q\x7f\0\0\0", "54000")],
)
def test_invalid_framing_ends_the_session_and_its_transaction(
    connection, open_wire, message, expected_code
):
    wire = open_wire()
    wire.send(encode_statement("UPDATE accounts SET balance = 0"), message)
    assert wire.read_summaries() == [f"FATAL {expected_code}"]
    connection.execute("UPDATE accounts SET balance = balance + 1")
    assert get_balances(connection) == [101, 201]


def test_newer_protocol_version_is_negotiated_down(open_wire):
    wire = open_wire(logs_in=False)
    wire.send(encode_startup(version=3 << 16 | 2, user="a", **{"_pq_.feature": "on"}))
    assert wire.read_message() == ("v", struct.pack("!ii", 3 << 16, 1) + b"_pq_.feature\0")


@pytest.mark.parametrize(
    "statement",
    [
        "SET client_encoding = 'LATIN1'",
        "SET DateStyle = 'German'",
        "SET standard_conforming_strings = off",
        "SET extra_float_digits = 0",
        "DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT 1",
        "COPY accounts FROM STDIN (ENCODING 'SJIS')",
        "COPY accounts TO STDOUT (ENCODING 'WIN1252')",
        "CLUSTER accounts",
    ],
)
def test_unsupported_statement_is_refused(open_wire, statement):
    assert open_wire().run_query(statement) == ["ERROR 0A000", "Z I"]


def test_passwords_and_roles(cluster, connection):
    connection.execute("CREATE ROLE finance LOGIN PASSWORD 'first'; CREATE ROLE auditors")
    with cluster.connect(1, user="finance", password="first", channel_binding="require") as finance:
        assert finance.pgconn.ssl_in_use
        assert finance.info.parameter_status("is_superuser") == "off"
        own_id = connection.info.backend_pid
        query = f"SELECT query FROM pg_stat_activity WHERE pid = {own_id}"
        assert finance.execute(query).fetchone() == ("<insufficient privilege>",)
        for statement in ["SET ROLE snapshard", "SELECT set_config('role', 'auditors', false)",
                          "SET log_min_duration_statement = -1", "TABLE accounts",
                          f"SELECT pg_terminate_backend({own_id})"]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                finance.execute(statement)
    with pytest.raises(psycopg.OperationalError, match="cannot be set at start-up"):
        cluster.connect(user="finance", password="first", options="-c role=snapshard")

    connection.execute("ALTER ROLE finance PASSWORD 'second'")
    for user in ["finance", "snapshard", "auditors", "missing"]:
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            cluster.connect(1, user=user, password="first")


def test_cached_plan_is_checked_against_the_current_role(connection):
    connection.execute("CREATE ROLE visitor")
    connection.execute("SELECT count(*) FROM accounts", prepare=True)
    connection.execute("SET ROLE visitor")
    assert connection.execute("SELECT current_user, session_user").fetchone() == (
        "visitor", "snapshard")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("SELECT count(*) FROM accounts", prepare=True)


def test_definition_from_another_coordinator_is_seen_at_parse(cluster):
    writer, reader = cluster.connect(0), cluster.connect(1)
    for column_count in range(1, 12):
        columns = ", ".join(f"c{index} int" for index in range(column_count))
        writer.execute(f"DROP TABLE IF EXISTS changing; CREATE TABLE changing ({columns})")
        cursor = reader.execute("SELECT * FROM changing WHERE c0 = %s", [1], prepare=False)
        assert len(cursor.description) == column_count


@pytest.mark.parametrize(
    "statement",
    ["SELECT pg_sleep(600)", "UPDATE accounts SET balance = 0", "COPY accounts FROM STDIN",
     "SELECT count(*) FROM generate_series(1, 1000000000000)"],
)
def test_cancel_reaches_every_loop_of_every_coordinator(cluster, connection, open_wire, statement):
    open_wire().run_query("BEGIN; SELECT * FROM accounts FOR UPDATE")
    for wire in [open_wire(0), open_wire(0), open_wire(1), open_wire(1)]:
        wire.send(encode_query(statement))
        wait_until_running(connection, wire)
        url = cluster.get_urls()[0]
        send_cancel_request(url, wire.cancel_key[:7] + bytes([wire.cancel_key[7] ^ 1]))
        assert get_activity(connection, wire) == ("active",)
        send_cancel_request(url, wire.cancel_key)
        assert wire.read_summaries()[-2:] == ["ERROR 57014", "Z I"]
        send_cancel_request(url, wire.cancel_key)
        assert wire.run_query("SELECT 1")[-2] == "C SELECT 1"


def test_backend_functions_work_across_coordinators(connection, open_wire):
    wire = open_wire(1)
    wire.send(encode_query("BEGIN; UPDATE accounts SET balance = 0; SELECT pg_sleep(600)"))
    wait_until_running(connection, wire)
    assert get_activity(connection, wire, "coordinator, right(query, 13)") == (
        "coordinator-1", "pg_sleep(600)")
    assert connection.execute(f"SELECT pg_cancel_backend({get_process_id(wire)})").fetchone()[0]
    assert wire.read_summaries()[-2:] == ["ERROR 57014", "Z E"]
    assert get_activity(connection, wire) == ("idle in transaction (aborted)",)
    terminate = f"SELECT pg_terminate_backend({get_process_id(wire)})"
    assert connection.execute(terminate).fetchone()[0]
    assert wire.read_summaries() == ["FATAL 57P01"]
    assert not connection.execute(terminate).fetchone()[0]


@pytest.mark.parametrize(
    ("variable", "statement", "expected"),
    [
        ("statement_timeout", "SELECT pg_sleep(600)", "ERROR 57014"),
        ("statement_timeout", "UPDATE accounts SET balance = 1 WHERE id = 1", "ERROR 57014"),
        ("lock_timeout", "UPDATE accounts SET balance = 1 WHERE id = 1", "ERROR 55P03"),
        ("idle_in_transaction_session_timeout", "BEGIN", "FATAL 25P03"),
        ("idle_session_timeout", "SELECT 1", "FATAL 57P05"),
    ],
)
def test_timeouts(open_wire, variable, statement, expected):
    open_wire().run_query("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1")
    wire = open_wire(1)
    wire.send(encode_query(f"SET {variable} = 50; {statement}"))
    assert wire.read_summaries("E")[-1] == expected


def test_client_that_stops_reading_is_bounded_and_loses_its_locks(cluster, connection, open_wire):
    initial_bytes = get_resident_bytes(cluster, "coordinator-1")
    wire = open_wire(1)
    wire.run_query("BEGIN; UPDATE accounts SET balance = 0")
    wire.send(encode_query(f"SET idle_in_transaction_session_timeout = 500; {LARGE_RESULT_QUERY}"))
    wire.socket.settimeout(0.3)
    with pytest.raises((TimeoutError, ConnectionError)):
        for _ in range(1000):
            wire.send(encode_query("SELECT 1" + " " * 1_000_000))
    assert get_resident_bytes(cluster, "coordinator-1") - initial_bytes < 300e6
    connection.execute("UPDATE accounts SET balance = balance + 1")
    assert get_balances(connection) == [101, 201]


@pytest.mark.parametrize(
    "statement", ["", "SELECT pg_sleep(600)", "COPY accounts FROM STDIN", LARGE_RESULT_QUERY]
)
def test_vanished_client_loses_its_locks(connection, open_wire, statement):
    wire = open_wire(1)
    wire.run_query("BEGIN; UPDATE accounts SET balance = 0")
    wire.send(encode_query(statement))
    get_activity(connection, wire)
    wire.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wire.close()
    connection.execute("UPDATE accounts SET balance = balance + 1")
    assert get_balances(connection) == [101, 201]


DOUBLE_BALANCE = encode_statement("UPDATE accounts SET balance = balance * 2 WHERE id = 1")
DOUBLED = ["1", "2", "C UPDATE 1"]


@pytest.mark.parametrize(
    ("messages", "expected"),
    [
        (DOUBLE_BALANCE + SYNC, [*DOUBLED, "Z I"]),
        (
            encode_statement("BEGIN") + DOUBLE_BALANCE + encode_statement("COMMIT") + SYNC,
            ["1", "2", "C BEGIN", *DOUBLED, "1", "2", "C COMMIT", "Z I"],
        ),
        (
            encode_bind(statement="old") + encode_execute() + encode_close("S", "old")
            + encode_parse("SELECT 2", "new") + DOUBLE_BALANCE + SYNC,
            ["2", "D [b'1']", "C SELECT 1", "3", "1", *DOUBLED, "Z I"],
        ),
        (
            encode_statement("SELECT 1") + FLUSH + DOUBLE_BALANCE + SYNC,
            ["1", "2", "D [b'1']", "C SELECT 1", "1", "2", "ERROR 40001", "Z I"],
        ),
        (
            encode_statement("BEGIN") + DOUBLE_BALANCE + SYNC,
            ["1", "2", "C BEGIN", "1", "2", "ERROR 40001", "Z E"],
        ),
    ],
)
def test_pipeline_is_retried_only_if_it_was_received_whole(
    connection, open_wire, messages, expected
):
    holder, wire = open_wire(0), open_wire(1)
    wire.send(encode_parse("SELECT 1", "old"), SYNC)
    wire.read_messages()
    holder.run_query("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    wire.send(messages)
    wait_until_running(connection, wire)
    holder.run_query("COMMIT")
    assert wire.read_summaries() == expected
    assert get_balances(connection)[0] == (101 if "ERROR 40001" in expected else 202)


def test_contended_autocommit_updates_all_succeed(connection, open_wire):
    wires = [open_wire(index % 2) for index in range(16)]
    update = encode_statement("UPDATE accounts SET balance = balance + 1") + SYNC
    for wire in wires:
        wire.send(update * 10)
    for wire in wires * 10:
        assert wire.read_summaries() == ["1", "2", "C UPDATE 2", "Z I"]
    assert get_balances(connection) == [260, 360]


def test_the_reported_isolation_level_is_the_one_in_effect(cluster):
    options = r"-c default_transaction_isolation=read\ committed"
    with cluster.connect(autocommit=False, options=options) as connection:
        connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        for query in (
            "SHOW TRANSACTION ISOLATION LEVEL",
            "SHOW default_transaction_isolation",
            "SELECT current_setting('transaction_isolation')",
            "SELECT DISTINCT setting FROM pg_settings WHERE name LIKE '%transaction_isolation'",
        ):
            assert connection.execute(query).fetchall() == [("read committed",)]
    with cluster.connect() as connection:
        assert connection.execute("SHOW transaction_isolation").fetchall() == [("repeatable read",)]


def test_transaction_functions(cluster):
    first, second = cluster.connect(0), cluster.connect(1)

    def get_status(transaction_id):
        return second.execute("SELECT pg_xact_status(%s::xid8)", [transaction_id]).fetchone()[0]

    for ending, expected_status in [("COMMIT", "committed"), ("ROLLBACK", "aborted")]:
        first.execute("BEGIN")
        (transaction_id,) = first.execute("SELECT pg_current_xact_id()").fetchone()
        (snapshot,) = second.execute("SELECT pg_current_snapshot()").fetchone()
        xmin, xmax, in_flight = snapshot.split(":")
        assert int(xmin) <= int(transaction_id) < int(xmax)
        assert transaction_id in in_flight.split(",")
        assert get_status(transaction_id) == "in progress"
        first.execute(ending)
        assert get_status(transaction_id) == expected_status
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        get_status(str(1 << 60))


@pytest.mark.parametrize(
    ("data", "expected_context"),
    [
        ("3,1\n4,x\n", 'COPY accounts, line 2, column balance: "x"'),
        ('"3\n",1\n4,1,1\n', "COPY accounts, line 3"),
        ('3,1\n"4\n\n",1\n5,\n6,1\n', "COPY accounts, line 5"),
        ("3,1\n4,1\n2,1\n5,1\n", "COPY accounts, line 3"),
    ],
)
def test_copy_error_names_the_line(open_wire, data, expected_context):
    wire = open_wire()
    wire.send(encode_query("COPY accounts FROM STDIN csv"), encode_copy_data(data), COPY_DONE)
    assert decode_fields(wire.read_messages("E")[-1][1])["W"] == expected_context


def test_copy_conversion_error_names_the_line(open_wire):
    wire = open_wire()
    data = encode_copy_data("3,1\n4,1\n5,\x81\n6,1\n")  # WIN1252 does not define the byte 0x81.
    query = encode_query("COPY accounts FROM STDIN (FORMAT csv, ENCODING win1252)")
    wire.send(query, data, COPY_DONE)
    fields = decode_fields(wire.read_messages("E")[-1][1])
    assert (fields["C"], fields["W"]) == ("22P05", "COPY accounts, line 3")


def test_copy_domain_error_names_the_column(connection):
    connection.execute("CREATE DOMAIN positive AS int CHECK (VALUE > 0)")
    connection.execute("CREATE TABLE fees (amount positive, tax positive)")
    with pytest.raises(psycopg.errors.CheckViolation) as copy_error:
        with connection.cursor().copy("COPY fees FROM STDIN") as copy:
            copy.write("1\t1\n1\t0\n")
    assert copy_error.value.diag.context == "COPY fees, line 2, column tax"
    with pytest.raises(psycopg.errors.CheckViolation) as insert_error:
        connection.execute("INSERT INTO fees VALUES (1, 0)")
    assert copy_error.value.diag.column_name is insert_error.value.diag.column_name is None
    connection.execute("DROP TABLE fees; DROP DOMAIN positive")


def test_slow_statement_is_logged_without_values(cluster, connection):
    connection.execute("SET log_min_duration_statement = 0")
    connection.execute("SELECT 'card-4111', 987654, $$card$$, E'\\' card' AS marker -- card")
    wait_until(lambda: "AS marker" in cluster.read_log("coordinator-0"))
    assert "SELECT ?, ?, ?, ? AS marker ?" in cluster.read_log("coordinator-0")


def test_five_thousand_connections(cluster, connection, open_wire):
    connection_count = 5000
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    wires = [open_wire() for _ in range(connection_count)]
    for index, wire in enumerate(wires):
        wire.send(encode_query(f"BEGIN; INSERT INTO accounts VALUES ({index + 3}, 1)"))
    assert all(wire.read_summaries()[-2:] == ["C INSERT 0 1", "Z T"] for wire in wires)
    snapshot = connection.execute("SELECT pg_current_snapshot()").fetchone()[0]
    assert snapshot.count(",") + 1 >= connection_count
    for wire in wires:
        wire.send(encode_query("COMMIT"))
    assert all(wire.read_summaries() == ["C COMMIT", "Z I"] for wire in wires)
    assert len(get_balances(connection)) == connection_count + 2


@pytest.mark.parametrize(
    ("encode_creation", "limit", "release"),
    [
        (lambda name: encode_query(f"DECLARE {name} CURSOR FOR TABLE accounts"), 256, "CLOSE n0"),
        (lambda name: encode_parse("TABLE accounts") + encode_bind(portal=name) + SYNC, 256,
         "CLOSE n0"),
        (lambda name: encode_parse("SELECT $1") + encode_bind("x" * 2**20, portal=name) + SYNC, 16,
         "CLOSE n0"),
        (lambda name: encode_parse("SELECT 1", name) + SYNC, 16384, "DEALLOCATE n0"),
        (lambda name: encode_query(f"PREPARE {name} AS SELECT 1" + " " * 2**20), 16,
         "DEALLOCATE n0"),
    ],
    ids=["cursors", "portals", "parameter bytes", "statements", "text bytes"],
)
def test_the_objects_of_a_session_are_bounded(open_wire, encode_creation, limit, release):
    wire = open_wire()

    def create_objects(indexes):
        wire.send(*(encode_creation(f"n{index}") for index in indexes))
        return [wire.read_summaries() for _ in indexes][-1][-2:]

    wire.run_query("BEGIN")
    for first_index in range(0, limit, 16):
        assert create_objects(range(first_index, first_index + 16))[-1] == "Z T"
    wire.run_query("SAVEPOINT s")
    assert create_objects([limit]) == ["ERROR 54000", "Z E"]
    wire.run_query(f"ROLLBACK TO s; {release}")
    assert create_objects([limit])[-1] == "Z T"


def test_the_first_message_of_a_transaction_can_free_prepared_statements(open_wire):
    wire = open_wire()
    text = "SELECT 1" + " " * (9 * 2**20)
    for name in ["first", "second"]:  # Together they reach the limit of the session.
        assert wire.run_query(f"PREPARE {name} AS {text}") == ["C PREPARE", "Z I"]
    wire.run_query("BEGIN; DEALLOCATE first")
    assert wire.run_query(f"PREPARE third AS {text}") == ["C PREPARE", "Z T"]


def test_a_timeout_ends_the_decoding_of_parameters(open_wire):
    wire = open_wire()
    wire.run_query("PREPARE p (jsonb) AS SELECT 1; SET statement_timeout = 20")
    wire.send(encode_bind("[" + "1," * 5_000_000 + "1]", statement="p"), SYNC)
    assert wire.read_summaries() == ["ERROR 57014", "Z I"]
    assert wire.run_query("EXECUTE p (('[' || repeat('1,', 5000000) || '1]')::jsonb)") == [
        "ERROR 57014", "Z I"]


def test_a_full_coordinator_refuses_after_the_tls_handshake_and_still_cancels(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1, event_loops=1)
    url = cluster.get_urls()[0]
    cluster.run("stop", "coordinator-0")
    subprocess.run(["prlimit", "--nofile=200", BINARY, "cluster", "start", "--dir",
                    cluster.directory, "coordinator-0"], check=True, capture_output=True)
    with WireConnection(url).log_in() as wire:
        connections = []
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            while len(connections) < 200:
                connections.append(cluster.connect(sslmode="require"))
        with WireConnection(url) as refused_wire:
            refused_wire.send(TLS_REQUEST)
            assert refused_wire.input.read(1) == b"S"
        wire.send(encode_query("SELECT pg_sleep(600)"))
        wait_until_running(connections[0], wire)
        send_cancel_request(url, wire.cancel_key)
        assert wire.read_summaries()[-2:] == ["ERROR 57014", "Z I"]
    wait_until(lambda: get_activity(connections[0], wire) is None)
    cluster.connect(sslmode="require").close()


def test_clients_that_leave_during_the_tls_handshake_disturb_no_session(cluster, open_wire):
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(
            ssl.MemoryBIO(), output, server_hostname="localhost").do_handshake()
    client_hello = output.read()
    with expect_stable_cluster(cluster):
        wires = [open_wire(logs_in=False) for _ in range(150)]
        for wire in wires:
            wire.send(TLS_REQUEST)
            assert wire.input.read(1) == b"S"
        for index, wire in enumerate(wires):
            wire.send([client_hello, client_hello[:50], client_hello + b"invalid"][index % 3])
            wire.close()
        assert all(cluster.connect(sslmode="require").pgconn.ssl_in_use for _ in range(2))


def test_shutdown_lets_open_transactions_finish(start_cluster):
    cluster = start_cluster(groups=1)
    url = cluster.get_urls()[1]
    with WireConnection(url) as idle, WireConnection(url) as busy:
        idle.log_in()
        busy.log_in().run_query("BEGIN; CREATE TABLE drained (id int)")
        stopper = threading.Thread(target=cluster.run, args=["stop", "coordinator-1"])
        stopper.start()
        assert idle.read_summaries() == ["FATAL 57P01"]
        assert busy.run_query("COMMIT") == ["C COMMIT", "Z I"]
        assert busy.read_summaries() == ["FATAL 57P01"]
        stopper.join()
    assert cluster.connect(0).execute("SELECT count(*) FROM drained").fetchone() == (0,)
