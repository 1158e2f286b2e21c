"""The records of the audit log."""

import json

import psycopg
import pytest

from support.change_feed import FeedConnection
from support.cluster import run_cluster, wait_until

ALL_EVENTS = "login, failed_login, ddl, role, denied, read, write"
SETUP = """
CREATE ROLE snapshard_audit;
CREATE USER teller PASSWORD 'teller secret';
CREATE TABLE cards (id int PRIMARY KEY, number text);
CREATE TABLE accounts (id int PRIMARY KEY, balance int, card_id int REFERENCES cards);
CREATE TABLE holders (id int PRIMARY KEY);
CREATE TABLE tokens (id int REFERENCES holders ON DELETE CASCADE);
INSERT INTO holders VALUES (1);
INSERT INTO tokens VALUES (1);
GRANT DELETE ON tokens TO snapshard_audit;
CREATE TABLE events (id int, day int) PARTITION BY RANGE (day);
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10);
INSERT INTO cards VALUES (1, 'secret number');
INSERT INTO accounts VALUES (1, 0);
CREATE VIEW card_view AS SELECT * FROM cards;
CREATE MATERIALIZED VIEW card_copy AS SELECT * FROM cards;
CREATE FUNCTION expanded() RETURNS SETOF cards STABLE LANGUAGE sql AS 'SELECT * FROM cards';
CREATE FUNCTION dynamic(value text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN EXECUTE format('SELECT 1 FROM cards WHERE number = %L', value); END $$;
CREATE FUNCTION charge(account int, reads_card bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE old_balance int;
BEGIN
  SELECT balance INTO old_balance FROM accounts WHERE id = account FOR UPDATE;
  IF old_balance >= 0 THEN UPDATE accounts SET balance = old_balance + 1 WHERE id = account; END IF;
  IF reads_card THEN PERFORM number FROM cards WHERE id = account; END IF;
END $$;
GRANT SELECT, UPDATE ON cards TO snapshard_audit;
GRANT SELECT ON events TO snapshard_audit;
"""


def read_records(cluster):
    text = "".join(path.read_text() for path in sorted(cluster.directory.glob("logs/*.jsonl")))
    assert "secret" not in text
    return [json.loads(line) for line in text.splitlines()]


class RecordReader:
    def __init__(self, cluster):
        self.cluster = cluster
        self.record_count = len(read_records(cluster))

    def take_fields(self, *names):
        """Returns the given fields of each record since the last call."""
        records = read_records(self.cluster)[self.record_count:]
        self.record_count += len(records)
        return [tuple(record.get(name) for name in names) for record in records]


def set_audit_events(cluster, events, check=True):
    lines = cluster.config_file.read_text().splitlines(keepends=True)
    kept_lines = [line for line in lines if not line.startswith("audit_events")]
    setting = [f'audit_events = "{events}"\n'] if events else []
    cluster.config_file.write_text("".join(setting + kept_lines))
    return cluster.run("reload", check=check)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), groups=1, coordinators=1) as cluster:
        cluster.connect().execute(SETUP)
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    set_audit_events(shared_cluster, None)
    return shared_cluster


def test_ddl_role_changes_and_failed_logins_are_recorded_by_default(cluster):
    reader = RecordReader(cluster)
    connection = cluster.connect()
    connection.execute("CREATE ROLE ana PASSWORD 'secret' /* secret */")
    assert reader.take_fields("event", "user", "command", "statement", "sqlstate") == [
        ("role", "snapshard", "CREATE ROLE", "CREATE ROLE ana PASSWORD $1", "00000"),
        ("commit", None, None, None, "00000")]

    connection.execute("BEGIN; DO $$ BEGIN EXECUTE 'GRANT ana TO teller'; END $$; "
                       "DROP VIEW card_view; ROLLBACK")
    assert reader.take_fields("event", "statement") == [
        ("role", "GRANT ana TO teller"), ("ddl", "DROP VIEW card_view")]

    connection.execute("CREATE INDEX ON accounts (card_id)")
    (ddl_event, ddl_id), commit = reader.take_fields("event", "transaction_id")
    assert (ddl_event, commit) == ("ddl", ("commit", ddl_id))

    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.connect(user="teller", password="teller secret").execute("DROP TABLE cards")
    assert reader.take_fields("event", "user", "sqlstate") == [("ddl", "teller", "42501")]

    for user in ["teller", "nobody", "teller"]:
        with pytest.raises(psycopg.OperationalError):
            cluster.connect(user=user, password="wrong secret", sslmode="require")
        assert reader.take_fields("event", "user", "sqlstate") == [("failed_login", user, "28P01")]


def test_a_name_cannot_forge_a_record(cluster):
    reader = RecordReader(cluster)
    name = 'x"}\n{"event":"login"}\r\u2028\u0085\x1b\\'
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(user=name, sslmode="require")
    quoted_name = '"' + name.replace('"', '""') + '"'
    cluster.connect().execute(f"CREATE{' ' * 100_000}SCHEMA {quoted_name}")
    assert reader.take_fields("event", "user", "statement") == [
        ("failed_login", name, None), ("ddl", "snapshard", f"CREATE SCHEMA {quoted_name}"),
        ("commit", None, None)]


def test_logins_and_denied_statements_are_recorded_on_request(cluster):
    assert 'unknown event "logins"' in set_audit_events(cluster, "logins", check=False).stderr
    set_audit_events(cluster, ALL_EVENTS)
    reader = RecordReader(cluster)
    teller = cluster.connect(user="teller", password="teller secret")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        teller.execute("SELECT * FROM cards WHERE number = %s", ["secret"])
    teller.execute("DO $$ BEGIN PERFORM 1 FROM cards; "
                   "EXCEPTION WHEN insufficient_privilege THEN NULL; END $$")
    assert reader.take_fields("event", "user", "statement") == [
        ("login", "teller", None), ("denied", "teller", "SELECT * FROM cards WHERE number = $1"),
        ("denied", "teller", "DO $1")]

    set_audit_events(cluster, "none")
    cluster.connect().execute("CREATE TABLE unrecorded AS SELECT * FROM cards")
    assert reader.take_fields("event") == []


READ = ("read", "public.cards")
WRITE = ("write", "public.cards")


@pytest.mark.parametrize("statement, expected_accesses", [
    ("SELECT * FROM cards WHERE number = 'secret'", {READ}),
    ("SELECT number FROM cards WHERE id = 1 FOR UPDATE", {READ}),
    ("SELECT * FROM card_view", {READ}),
    ("SELECT * FROM expanded()", {READ}),
    ("SELECT dynamic('secret')", {READ}),
    ("EXPLAIN ANALYZE SELECT * FROM cards", {READ}),
    ("BEGIN; DECLARE rows CURSOR FOR TABLE cards; COMMIT", {READ}),
    ("CREATE TABLE copied AS SELECT * FROM card_view", {READ}),
    ("REFRESH MATERIALIZED VIEW card_copy", {READ}),
    ("INSERT INTO cards VALUES (2, 'secret')", {WRITE}),
    ("UPDATE cards SET number = number WHERE id = 1 RETURNING number", {READ, WRITE}),
    ("MERGE INTO accounts USING cards ON cards.id = card_id WHEN MATCHED THEN DELETE", {READ}),
    ("DELETE FROM holders", {("write", "public.tokens")}),
    ("SELECT * FROM events_1", {("read", "public.events_1")}),
    ("INSERT INTO events VALUES (1, 1)", set()),
    ("INSERT INTO accounts VALUES (2, 0, 1)", set()),
    ("EXPLAIN SELECT * FROM cards", set()),
])
def test_accesses_to_chosen_tables_are_recorded(cluster, statement, expected_accesses):
    reader = RecordReader(cluster)
    cluster.connect().execute(statement)
    accesses = {fields for fields in reader.take_fields("event", "table") if fields[1]}
    assert accesses == expected_accesses


def test_copy_is_recorded(cluster):
    reader = RecordReader(cluster)
    with cluster.connect().cursor().copy("COPY cards TO STDOUT") as copy:
        assert list(copy)
    assert reader.take_fields("event", "table") == [READ]


def test_a_call_that_usually_runs_on_a_data_node_is_recorded(cluster):
    connection = cluster.connect()
    connection.execute("SET default_transaction_isolation = 'read committed'")

    def has_delegated_call():
        for _ in range(20):
            connection.execute("SELECT charge(%s, %s)", [1, False])
        metrics = cluster.get_metrics("coordinator-0")
        return any(value > 0 for name, value in metrics.items() if "delegated_calls" in name)

    reader = RecordReader(cluster)
    wait_until(has_delegated_call)
    assert reader.take_fields("event") == []
    for _ in range(50):
        connection.execute("SELECT charge(%s, %s)", [1, True])
        assert set(reader.take_fields("event", "table", "routine")) == {(*READ, "public.charge")}


def test_a_record_goes_to_the_node_log_if_the_file_cannot_be_opened(cluster):
    connection = cluster.connect()
    directory = cluster.directory / "logs"
    moved_directory = directory.rename(cluster.directory / "moved")
    try:
        connection.execute("CREATE SCHEMA fallback")
    finally:
        moved_directory.rename(directory)
    assert "CREATE SCHEMA fallback" in cluster.read_log("coordinator-0")


def test_a_flood_of_failed_logins_is_counted(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    url = cluster.get_urls()[0]
    attempt_count = 0

    def fail_logins():
        nonlocal attempt_count
        for _ in range(200):
            attempt_count += 1
            with pytest.raises(psycopg.OperationalError, match="physical replication"):
                psycopg.connect(url, replication="on", sslmode="disable")
        return any("omitted_count" in record for record in read_records(cluster))

    wait_until(fail_logins)
    omitted_count = cluster.get_metrics("coordinator-0")[
        "snapshard_coordinator_audit_omitted_logins_total"]
    assert len(read_records(cluster)) + omitted_count == attempt_count


@pytest.mark.parametrize("revocation", [
    "REVOKE ALL ON cards FROM snapshard_audit",
    "ALTER TABLE cards OWNER TO snapshard_audit; ALTER TABLE cards OWNER TO snapshard"])
def test_an_uncommitted_revocation_hides_no_read(cluster, revocation):
    connection = cluster.connect()
    with connection.transaction(force_rollback=True):
        connection.execute(revocation)
        for statement in ["TABLE card_view", "CREATE TABLE leaked AS TABLE cards"]:
            reader = RecordReader(cluster)
            connection.execute(statement)
            assert reader.take_fields("event", "table").count(("read", "public.cards")) == 1


def test_a_change_feed_records_the_tables_that_are_published_or_chosen_later(cluster):
    connection = cluster.connect()
    connection.execute("CREATE TABLE published (id int); CREATE TABLE chosen (id int); "
                       "GRANT SELECT ON published TO snapshard_audit; "
                       "CREATE PUBLICATION late FOR TABLE chosen")
    connection.execute("SELECT pg_create_logical_replication_slot('late', 'pgoutput')")
    with FeedConnection(cluster.get_urls()[0]).start_stream("late", "late") as feed:
        connection.execute("ALTER PUBLICATION late ADD TABLE published")
        reader = RecordReader(cluster)
        connection.execute("INSERT INTO published VALUES (1); INSERT INTO chosen VALUES (1)")
        feed.read_changes(connection)
        assert reader.take_fields("event", "table") == [("read", "public.published")]
        connection.execute("GRANT SELECT ON chosen TO snapshard_audit")
        wait_until(lambda: ("read", "public.chosen") in reader.take_fields("event", "table"))
