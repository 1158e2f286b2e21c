"""Publications, replication slots and pgoutput, without faults."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.change_feed import FeedConnection, FeedError, format_lsn, read_current_lsn
from support.cluster import run_snapshard, wait_until
from support.postgresql import PROGRAM_DIRECTORY

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')"
POSTGRESQL_EPOCH_SECONDS = 946684800


def remove_objects(connection):
    wait_until(lambda: not connection.execute(
        "SELECT 1 FROM pg_replication_slots WHERE active").fetchall())
    connection.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    for name, in connection.execute("SELECT pubname FROM pg_publication").fetchall():
        connection.execute(f'DROP PUBLICATION "{name}"')
    connection.execute("DROP SCHEMA IF EXISTS public, other CASCADE; CREATE SCHEMA public;"
                       "GRANT USAGE ON SCHEMA public TO PUBLIC; DROP ROLE IF EXISTS reader")


@pytest.fixture
def url(cluster, connection):
    yield cluster.get_urls()[1]
    remove_objects(connection)


@contextlib.contextmanager
def open_feed(url, connection, schema, publication="FOR ALL TABLES", options=""):
    connection.execute(f"{schema}; CREATE PUBLICATION feed {publication}")
    connection.execute(CREATE_SLOT)
    with FeedConnection(url) as feed:
        yield feed.start_stream(options=options)


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate


PARTITIONS = """
    CREATE TABLE p (id int, day int, note text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10);
    CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (10) TO (20)"""
PARTITION_STATEMENTS = """
    INSERT INTO p VALUES (1, 1, 'a'), (2, 11, 'b'), (3, 12, 'c')
    UPDATE p SET note = 'd' WHERE id = 1; UPDATE p2 SET note = 'e' WHERE id = 3
    UPDATE p SET day = 2 WHERE id = 2
    CREATE TABLE p3 PARTITION OF p DEFAULT; INSERT INTO p VALUES (4, 40, 'f')
    DELETE FROM p1 WHERE id = 1
    TRUNCATE p3
    ALTER TABLE p DETACH PARTITION p2
    INSERT INTO p2 VALUES (5, 15, 'g')
    ALTER TABLE p ADD COLUMN extra int DEFAULT 7; UPDATE p SET note = 'h'
    TRUNCATE p"""

# The schema, the publication, and one transaction per line. None changes a row twice.
COMPARISONS = {
    "types": ("""
        CREATE TYPE mood AS ENUM ('good', 'bad'); CREATE DOMAIN code AS varchar(5);
        CREATE TABLE t (id int8 PRIMARY KEY, a numeric(9, 2), b text, c timestamptz, d jsonb,
            e bytea, f int[], g mood, h code, i float8, j interval, k uuid, l bool,
            m int GENERATED ALWAYS AS (2 * id) STORED)""", "FOR ALL TABLES", """
        INSERT INTO t VALUES (1, 1.5, 'é', '2020-01-02 03:04Z', '{"a": [1]}', 'ab', '{1,NULL}')
        INSERT INTO t (id, g, h, i, j, l) VALUES (2, 'bad', 'x', 0.1, '1 day', true)
        UPDATE t SET k = '00000000-0000-0000-0000-000000000001'
        DELETE FROM t"""),
    "identities": ("""
        CREATE TABLE f (a int, b text); ALTER TABLE f REPLICA IDENTITY FULL;
        CREATE TABLE i (id int PRIMARY KEY, code int NOT NULL UNIQUE, note text);
        ALTER TABLE i REPLICA IDENTITY USING INDEX i_code_key;
        CREATE TABLE u (id int PRIMARY KEY, email text UNIQUE);
        CREATE TABLE n (a int)""", "FOR ALL TABLES", """
        INSERT INTO f VALUES (1, 'a'), (1, 'a'), (2, NULL); INSERT INTO n VALUES (1)
        INSERT INTO i VALUES (1, 10, 'a'), (2, 20, 'b'); INSERT INTO u VALUES (1, 'a'), (2, 'b')
        UPDATE f SET b = 'c'; UPDATE i SET note = 'c'; UPDATE u SET email = email || '+'
        UPDATE i SET code = code + 1
        INSERT INTO u VALUES (1, 'x'), (3, 'y') ON CONFLICT (id) DO UPDATE SET email = 'z'
        DELETE FROM f WHERE a = 1; DELETE FROM i; DELETE FROM u
        UPDATE n SET a = 2
        DELETE FROM n
        ALTER TABLE i ALTER code DROP NOT NULL
        ALTER TABLE u REPLICA IDENTITY USING INDEX u_email_key
        ALTER TABLE u REPLICA IDENTITY USING INDEX missing"""),
    "savepoints": ("CREATE TABLE t (id int PRIMARY KEY)", "FOR TABLE t", """
        BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT
        BEGIN; INSERT INTO t VALUES (2), (3), (4); ROLLBACK
        BEGIN; SAVEPOINT s; INSERT INTO t VALUES (5), (6); TRUNCATE t; ROLLBACK TO s; COMMIT
        INSERT INTO t VALUES (7), (8), (1)
        SELECT * FROM t FOR UPDATE"""),
    "cascades": ("""
        CREATE TABLE a (id int PRIMARY KEY);
        CREATE TABLE b (id int PRIMARY KEY, a int REFERENCES a ON DELETE CASCADE);
        CREATE TABLE c (id int PRIMARY KEY, b int REFERENCES b ON DELETE SET NULL);
        CREATE INDEX ON b (a)""", "FOR ALL TABLES", """
        INSERT INTO a VALUES (1), (2); INSERT INTO b VALUES (3, 1); INSERT INTO c VALUES (4, 3)
        DELETE FROM a WHERE id = 1
        TRUNCATE a CASCADE"""),
    "definitions": ("CREATE TABLE t (id int PRIMARY KEY, a int, b int)", "FOR ALL TABLES", """
        INSERT INTO t VALUES (1, 1, 1)
        ALTER TABLE t DROP a, ADD c text DEFAULT 'new'; UPDATE t SET b = 2
        ALTER TABLE t ALTER b TYPE text; ALTER TABLE t ALTER id TYPE real; INSERT INTO t VALUES (2)
        CREATE UNIQUE INDEX ON t (b)
        ALTER TABLE t RENAME TO r; DELETE FROM r WHERE id = 2
        CREATE TABLE s AS SELECT generate_series(1, 3) AS id
        CREATE TABLE k (id int); INSERT INTO k VALUES (1), (2); ALTER TABLE k ADD PRIMARY KEY (id)
        DELETE FROM k WHERE id = 1
        TRUNCATE r; INSERT INTO r VALUES (1, 5)
        DROP TABLE r"""),
    "members": ("""
        CREATE SCHEMA other; CREATE TABLE other.o (id int); CREATE VIEW v AS SELECT 1;
        CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY);
        CREATE PUBLICATION unused FOR TABLE a, b""", "FOR TABLE a", """
        INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); INSERT INTO other.o VALUES (1)
        ALTER PUBLICATION feed SET TABLE b, TABLES IN SCHEMA other
        INSERT INTO a VALUES (2); INSERT INTO b VALUES (2); INSERT INTO other.o VALUES (2)
        ALTER TABLE a SET SCHEMA other; ALTER PUBLICATION feed SET (publish = 'delete')
        INSERT INTO b VALUES (3); DELETE FROM other.a
        ALTER PUBLICATION feed ADD TABLE b
        ALTER PUBLICATION feed ADD TABLE v
        ALTER PUBLICATION feed DROP TABLE other.o
        ALTER PUBLICATION feed SET (publish = 'merge')
        ALTER PUBLICATION feed RENAME TO unused
        DROP PUBLICATION missing"""),
    "partitions": (PARTITIONS, "FOR TABLE p", PARTITION_STATEMENTS),
    "partition_root": (
        PARTITIONS, "FOR TABLE p WITH (publish_via_partition_root)", PARTITION_STATEMENTS),
}


@pytest.mark.parametrize("name, options", [
    *((name, "") for name in COMPARISONS), ("types", ", binary 'true'")])
def test_messages_equal_those_of_postgresql(
        url, connection, postgresql_url, postgresql_connection, name, options):
    schema, publication, statements = COMPARISONS[name]

    def record_results(url, connection):
        with open_feed(url, connection, schema, publication, options) as feed:
            errors = [get_sqlstate(connection, line) for line in statements.strip().splitlines()]
            changes = [sorted(changes) for changes in feed.read_changes(connection)]
            assert changes
            if name == "partition_root":  # PostgreSQL also describes the partitions.
                feed.relations = feed.relations["p"]
            tables = connection.execute("SELECT * FROM pg_publication_tables ORDER BY 1, 3")
            return errors, changes, feed.relations, feed.stop_stream(), tables.fetchall()

    remove_objects(postgresql_connection)
    expected = record_results(postgresql_url, postgresql_connection)
    for actual_part, expected_part in zip(record_results(url, connection), expected):
        assert actual_part == expected_part


@pytest.mark.parametrize("statements, expected", [
    ("INSERT INTO t VALUES (3, 3); UPDATE t SET code = 4 WHERE id = 3", ["I t N(3,4)"]),
    ("INSERT INTO t VALUES (3, 3); DELETE FROM t WHERE id = 3", ["I t N(3,3)", "D t K(3,NULL)"]),
    ("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 5)", ["U t N(1,5)"]),
    ("UPDATE t SET code = 5 WHERE id = 1; DELETE FROM t WHERE id = 1", ["D t K(1,NULL)"]),
    ("UPDATE t SET id = id + 1", ["D t K(1,NULL)", "U t N(2,1)", "I t N(3,2)"]),
    ("UPDATE t SET code = code + 1", ["D t K(2,NULL)", "U t N(1,2)", "I t N(2,3)"]),
])
@pytest.mark.parametrize("distribution", ["HASH (id)", "REPLICATION"])
def test_a_transaction_has_its_net_changes(url, connection, distribution, statements, expected):
    schema = (f"CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE) DISTRIBUTE BY {distribution};"
              "INSERT INTO t VALUES (1, 1), (2, 2)")
    with open_feed(url, connection, schema) as feed:
        connection.execute(statements)
        assert feed.read_changes(connection) == ([expected] if expected else [])


def test_a_large_copy_has_its_final_and_its_deleted_rows(url, connection):
    def copy_rows(ids):
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{row_id}\t{'x' * 100}\n" for row_id in ids))

    schema = "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (-1), (-2)"
    with open_feed(url, connection, schema) as feed, psycopg.connect(url, autocommit=True) as other:
        with connection.transaction():
            copy_rows(range(60000))
            with connection.transaction(force_rollback=True):
                copy_rows(range(60000, 90000))
            other.execute("INSERT INTO t VALUES (-3)")
            assert feed.read_changes(other) == [["I t N(-3,NULL)"]]
            connection.execute("UPDATE t SET note = 'y' WHERE id % 1000 = 1 OR id = -1")
            connection.execute("DELETE FROM t WHERE id % 1000 = 2 OR id = -2")
        [changes] = feed.read_changes(connection)
    deleted_ids = range(2, 60000, 1000)
    update_index = 1 + 2 * len(deleted_ids)
    assert [changes[0], changes[update_index]] == ["D t K(-2,NULL)", "U t N(-1,y)"]
    assert sorted(zip(changes[1:update_index:2], changes[2:update_index:2])) == sorted(
        (f"I t N({row_id},{'x' * 100})", f"D t K({row_id},NULL)") for row_id in deleted_ids)
    rows = connection.execute("SELECT * FROM t WHERE id >= 0").fetchall()
    assert sorted(changes[update_index + 1:]) == sorted(
        f"I t N({row_id},{note})" for row_id, note in rows)


def test_changes_after_a_large_rewrite_refer_to_the_old_rows(url, connection):
    schema = ("CREATE TABLE t (id int PRIMARY KEY, a int);"
              "INSERT INTO t SELECT generate_series(1, 30000)")
    with open_feed(url, connection, schema) as feed:
        connection.execute("ALTER TABLE t ALTER a TYPE text; DELETE FROM t WHERE id % 1000 = 1;"
                           "UPDATE t SET a = 'a' WHERE id % 1000 = 2")
        assert [change[0] for change in feed.read_changes(connection)[0]] == 30 * ["D"] + 30 * ["U"]


def test_a_backlog_that_takes_several_reads_keeps_its_transactions_apart(url, connection):
    with open_feed(url, connection, "CREATE TABLE t (id int, note text)") as feed:
        feed.stop_stream()
        notes = [letter * 200000 for letter in "abcdefghijklmnopqrstuvwxyz"]
        for note in notes:
            connection.execute("INSERT INTO t VALUES (1, %s)", [note])
        changes = feed.start_stream().read_changes(connection)
    assert [[change[:12] for change in item] for item in changes] == [
        [f"I t N(1,{note[:4]}"] for note in notes]


def test_ddl_that_would_hide_earlier_writes_is_refused(url, connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE t")
    for action in ["ALTER id TYPE text", "REPLICA IDENTITY FULL", "DROP CONSTRAINT t_pkey"]:
        statements = f"INSERT INTO t VALUES (1); ALTER TABLE t {action}"
        assert get_sqlstate(connection, statements) == "0A000"
    for clause in ["t (id)", "t WHERE (id > 0)"]:
        assert get_sqlstate(connection, f"CREATE PUBLICATION other FOR TABLE {clause}") == "0A000"


def test_a_stream_resumes_after_the_confirmed_position(url, connection):
    with open_feed(url, connection, "CREATE TABLE t (a int)") as feed:
        ids = []
        for name in "bcd":
            connection.execute(f"ALTER TABLE t ADD {name} int")
            ids += connection.execute("INSERT INTO t SELECT 1 RETURNING txid_current()").fetchone()
        end_lsn = read_current_lsn(connection)
        transactions = feed.read_transactions(end_lsn)
        assert [transaction.transaction_id for transaction in transactions] == ids
        commit_time = transactions[0].commit_time_us / 1e6 + POSTGRESQL_EPOCH_SECONDS
        assert commit_time == pytest.approx(time.time(), abs=60)
        feed.confirm_lsn(transactions[1].end_lsn - 1)
        feed.stop_stream()
        connection.execute("DROP TABLE t; ALTER PUBLICATION feed RENAME TO renamed")

        def read_from(lsn):
            result = feed.start_stream(publications="renamed", lsn=lsn).read_transactions(end_lsn)
            feed.stop_stream()
            return result

        assert read_from(0) == transactions[1:]
        assert read_from(transactions[1].end_lsn) == transactions[2:]
        with pytest.raises(FeedError, match="55000"):
            read_from(2 * end_lsn)
        connection.execute("SELECT pg_replication_slot_advance('feed', %s)", [format_lsn(end_lsn)])
        assert read_from(0) == []


def test_a_slot_starts_at_its_exported_snapshot(url, connection):
    connection.execute("CREATE TABLE t (id int); CREATE PUBLICATION feed FOR TABLE t")
    with FeedConnection(url) as feed, ThreadPoolExecutor() as executor:
        with connection.transaction():  # Its rows reach the logs before the slot holds them.
            connection.execute("INSERT INTO t SELECT generate_series(1, 30000)")
            creation = executor.submit(
                feed.run_command, "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput")
            with pytest.raises(TimeoutError):
                creation.result(timeout=1.5)
        [[_, _, snapshot_name, _]] = creation.result()
        connection.execute("INSERT INTO t VALUES (0)")
        connection.execute(f"BEGIN; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (30000,)
        connection.execute("COMMIT")
        assert feed.start_stream().read_changes(connection) == [["I t N(0)"]]


def test_a_slot_has_one_owner_and_a_temporary_one_ends_with_it(url, connection):
    def list_slots():
        query = "SELECT slot_name, temporary, active FROM pg_replication_slots ORDER BY 1"
        return connection.execute(query).fetchall()

    with open_feed(url, connection, "SELECT") as feed, FeedConnection(url) as other:
        other.run_command("CREATE_REPLICATION_SLOT other TEMPORARY LOGICAL pgoutput")
        assert list_slots() == [("feed", False, True), ("other", True, True)]
        with pytest.raises(FeedError, match="55006"):
            other.start_stream()
        connection.execute("SELECT pg_cancel_backend(active_pid) FROM pg_replication_slots")
        with pytest.raises(FeedError, match="57014"):
            feed.read_transactions(end_lsn=1 << 60)
    wait_until(lambda: list_slots() == [("feed", False, False)])
    with FeedConnection(url, wal_sender_timeout="200ms") as silent:
        assert "FATAL 08006" in silent.start_stream().read_summaries()[-1]


def test_invalid_commands_are_refused(url, connection):
    connection.execute("CREATE PUBLICATION feed")
    connection.execute(CREATE_SLOT)
    start = "START_REPLICATION SLOT feed LOGICAL 0/0"
    with FeedConnection(url) as feed:
        for command, sqlstate in [
            ("CREATE_REPLICATION_SLOT feed LOGICAL pgoutput", "42710"),
            ('CREATE_REPLICATION_SLOT "A" LOGICAL pgoutput', "42602"),
            ("CREATE_REPLICATION_SLOT a LOGICAL wal2json", "0A000"),
            ("CREATE_REPLICATION_SLOT a PHYSICAL", "0A000"),
            ("CREATE_REPLICATION_SLOT a LOGICAL pgoutput USE_SNAPSHOT", "55000"),
            ("CREATE_REPLICATION_SLOT a LOGICAL pgoutput (SNAPSHOT 'use", "42601"),
            ("DROP_REPLICATION_SLOT missing", "42704"),
            ("START_REPLICATION 0/0", "0A000"),
            ("START_REPLICATION SLOT feed LOGICAL 0", "22P02"),
            (start, "22023"),
            (f"{start} (proto_version '4', publication_names 'feed')", "0A000"),
            (f"{start} (proto_version '1', publication_names 'feed, missing')", "42704"),
            ("BASE_BACKUP", "0A000"),
        ]:
            with pytest.raises(FeedError, match=sqlstate):
                feed.run_command(command)
    assert get_sqlstate(connection, "IDENTIFY_SYSTEM") == "42601"


def test_replication_needs_its_privileges(url, connection):
    connection.execute("""
        CREATE ROLE reader LOGIN PASSWORD 'reader'; CREATE TABLE t (id int);
        CREATE PUBLICATION feed FOR ALL TABLES;
        CREATE PUBLICATION own; ALTER PUBLICATION own OWNER TO reader""")
    connection.execute(CREATE_SLOT)
    reader_url = make_conninfo(url, user="reader", password="reader")
    with psycopg.connect(reader_url, autocommit=True) as reader:
        for statement in [
            CREATE_SLOT, "SELECT pg_drop_replication_slot('feed')",
            "SELECT pg_replication_slot_advance('feed', 'F/0')", "ALTER ROLE reader REPLICATION",
            "CREATE PUBLICATION other", "DROP PUBLICATION feed",
            "ALTER PUBLICATION own ADD TABLE t",
            "ALTER PUBLICATION own ADD TABLES IN SCHEMA public",
            "ALTER TABLE t REPLICA IDENTITY FULL",
        ]:
            assert get_sqlstate(reader, statement) == "42501", statement
    assert get_sqlstate(connection, "ALTER PUBLICATION feed OWNER TO reader") == "42501"
    assert get_sqlstate(connection, "DROP ROLE reader") == "2BP01"
    with pytest.raises(psycopg.OperationalError, match="replication role"):
        psycopg.connect(reader_url, replication="database")
    connection.execute("ALTER ROLE reader REPLICATION")
    with FeedConnection(reader_url) as feed:
        feed.start_stream()
        connection.execute("ALTER ROLE reader NOREPLICATION")
        with pytest.raises(FeedError, match="42501"):
            feed.read_transactions(end_lsn=1 << 60)


def test_publications_survive_a_backup_and_pg_dump(url, connection, start_cluster, tmp_path):
    def dump_schema(url):
        text = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", url], text=True)
        return "\n".join(line for line in text.splitlines() if "restrict " not in line)

    connection.execute(f"""
        {PARTITIONS}; {COMPARISONS["identities"][0]}; ALTER TABLE n REPLICA IDENTITY NOTHING;
        CREATE ROLE reader REPLICATION; CREATE SCHEMA other; INSERT INTO f VALUES (1);
        CREATE PUBLICATION "All" FOR ALL TABLES WITH (publish = 'insert, truncate');
        CREATE PUBLICATION mixed FOR TABLE p, TABLES IN SCHEMA other
            WITH (publish_via_partition_root);
        CREATE PUBLICATION own FOR TABLE f, i, u; ALTER PUBLICATION own OWNER TO reader;
        COMMENT ON PUBLICATION own IS 'comment'; DROP TABLE u""")
    expected = dump_schema(url)
    for text in ["REPLICA IDENTITY FULL", "REPLICA IDENTITY NOTHING", "USING INDEX i_code_key",
                 "FOR ALL TABLES WITH (publish = 'insert, truncate')", "IN SCHEMA other",
                 "own ADD TABLE ONLY public.f", "own OWNER TO reader", "own IS 'comment'"]:
        assert text in expected
    run_snapshard("backup", "--url", url, tmp_path / "backup")
    restored = start_cluster(groups=1, coordinators=1)
    [restored_url] = restored.get_urls()
    run_snapshard("restore", "--url", restored_url, tmp_path / "backup")

    def list_statements(dump):
        return [line for line in dump.splitlines() if "PUBLICATION" in line or "REPLICA" in line]

    assert list_statements(dump_schema(restored_url)) == list_statements(expected)
    target = restored.connect()
    assert target.execute("SELECT rolreplication FROM pg_roles WHERE rolname = 'reader'"
                          ).fetchone() == (True,)
    remove_objects(target)
    target.execute("CREATE ROLE reader")
    subprocess.run([PROGRAM_DIRECTORY / "psql", "-qv", "ON_ERROR_STOP=1", restored_url],
                   input=expected, text=True, check=True)
    assert list_statements(dump_schema(restored_url)) == list_statements(expected)
