"""Unique keys without the partition column. RandomPartitionKeyTest adds concurrency and faults."""

import re
import subprocess

import psycopg
import pytest

from support.cluster import REPOSITORY


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def list_rows(connection):
    return connection.execute("SELECT month, key FROM e ORDER BY 1, 2").fetchall()


@pytest.fixture(params=["HASH (account)", "HASH (key)", "REPLICATION"])
def table(request, connection):
    connection.execute(f"""
        DROP SCHEMA IF EXISTS keys CASCADE; CREATE SCHEMA keys; SET search_path = keys;
        CREATE TABLE e (account int DEFAULT 1, month int, key int CONSTRAINT k UNIQUE)
          PARTITION BY RANGE (month) DISTRIBUTE BY {request.param};
        CREATE TABLE e1 PARTITION OF e FOR VALUES FROM (1) TO (2);
        CREATE TABLE e2 PARTITION OF e FOR VALUES FROM (2) TO (3);
        CREATE TABLE e3 PARTITION OF e FOR VALUES FROM (3) TO (4);
        INSERT INTO e VALUES (1, 1, 1), (2, 2, 2)""")


def test_no_write_duplicates_a_key(connection, table):
    for statement in [
            "INSERT INTO e VALUES (5, 3, 1)", "INSERT INTO e3 VALUES (5, 3, 1)",
            "INSERT INTO e3 VALUES (5, 3, 1) ON CONFLICT DO NOTHING",
            "INSERT INTO e VALUES (5, 1, 7), (6, 3, 7)", "UPDATE e SET key = 1",
            "UPDATE e2 SET key = 1", "UPDATE e SET key = 1, month = 3 WHERE key = 2",
            "INSERT INTO e SELECT g, 1 + g / 9000, 10 + g % 9000 FROM generate_series(0, 9000) g",
            "MERGE INTO e USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (5, 3, 2)"]:
        assert get_sqlstate(connection, statement) == "23505", statement
    with pytest.raises(psycopg.errors.UniqueViolation):
        with connection.cursor().copy("COPY e FROM STDIN") as copy:
            copy.write_row((5, 3, 1))
    assert list_rows(connection) == [(1, 1), (2, 2)]


def test_keys_can_move_and_be_reused(connection, table):
    connection.execute("UPDATE e SET key = 3 - key")
    assert list_rows(connection) == [(1, 2), (2, 1)]
    connection.execute("UPDATE e SET month = month + 1")
    assert connection.execute("SELECT month FROM e WHERE key = 1").fetchall() == [(3,)]
    connection.execute("DELETE FROM e WHERE key = 1; INSERT INTO e VALUES (9, 1, 1)")
    connection.execute("INSERT INTO e VALUES (1, 1, NULL), (1, 2, NULL)")
    assert list_rows(connection) == [(1, 1), (1, None), (2, 2), (2, None)]


def test_on_conflict_finds_the_row_of_another_partition(connection, table):
    insertion = "INSERT INTO e VALUES (5, 3, 1), (6, 3, 3), (7, 1, 3) ON CONFLICT"
    assert connection.execute(f"{insertion} DO NOTHING RETURNING account").fetchall() == [(6,)]
    assert connection.execute(f"{insertion} (key) DO NOTHING").rowcount == 0
    assert get_sqlstate(connection, f"{insertion} (key) DO UPDATE SET account = 0") == "21000"
    assert connection.execute("""
        INSERT INTO e VALUES (5, 3, 1) ON CONFLICT ON CONSTRAINT k
        DO UPDATE SET account = e.account + excluded.account RETURNING *""").fetchall() == [
        (6, 1, 1)]


@pytest.mark.parametrize("removal", ["DROP TABLE e1", "ALTER TABLE e DETACH PARTITION e1",
                                     "TRUNCATE e1"])
def test_a_removed_partition_frees_only_its_keys(connection, table, removal):
    connection.execute(removal)
    connection.execute("INSERT INTO e3 VALUES (5, 3, 1)")
    assert get_sqlstate(connection, "INSERT INTO e3 VALUES (5, 3, 2)") == "23505"
    if removal.startswith("TRUNCATE"):
        connection.execute("INSERT INTO e1 VALUES (1, 1, 8)")
        assert get_sqlstate(connection, "INSERT INTO e2 VALUES (5, 2, 8)") == "23505"


def test_attach_checks_the_keys_of_the_other_partitions(connection, table):
    connection.execute("""
        ALTER TABLE e DETACH PARTITION e1; INSERT INTO e1 VALUES (5, 1, 2);
        CREATE TABLE e4 (LIKE e); INSERT INTO e4 VALUES (5, 4, 2), (5, 4, 4)""")
    for month in 1, 4:
        attachment = f"ALTER TABLE e ATTACH PARTITION e{month} FOR VALUES FROM ({month}) TO " \
                     f"({month + 1})"
        assert get_sqlstate(connection, attachment) == "23505"
        connection.execute(f"DELETE FROM e{month} WHERE key = 2; {attachment}")
        assert get_sqlstate(connection, f"INSERT INTO e2 VALUES (5, 2, {month})") == "23505"


@pytest.mark.parametrize("prefix", ["", "SELECT 1;"])
def test_a_new_key_is_validated_and_enforced(connection, table, prefix):
    connection.execute("""
        ALTER TABLE e DROP CONSTRAINT k;
        INSERT INTO e SELECT g, 1 + g % 3, g FROM generate_series(2, 15000) g""")
    build = f"{prefix} CREATE UNIQUE INDEX ON e (key) WHERE account > 0"
    assert get_sqlstate(connection, build) == "23505"
    connection.execute("UPDATE e2 SET account = 0 WHERE key = 2")
    connection.execute(build)
    assert get_sqlstate(connection, "UPDATE e2 SET account = 1 WHERE key = 2") == "23505"


def test_a_key_survives_a_rewrite(connection, table):
    connection.execute("INSERT INTO e VALUES (3, 3, 3)")
    assert get_sqlstate(connection, "ALTER TABLE e ALTER key TYPE bigint USING key % 2") == "23505"
    connection.execute("ALTER TABLE e ALTER key TYPE bigint USING key + 1, ADD note text")
    connection.execute("ALTER TABLE e DROP note")
    connection.execute("VACUUM FULL e1")
    assert get_sqlstate(connection, "INSERT INTO e3 VALUES (5, 3, 2)") == "23505"


def test_an_open_transaction_cannot_miss_a_new_partition(cluster, connection, table):
    writer = cluster.connect(autocommit=False)
    writer.execute("SELECT FROM keys.e2")
    connection.execute("CREATE TABLE e4 PARTITION OF e DEFAULT; INSERT INTO e VALUES (4, 4, 4)")
    assert get_sqlstate(writer, "INSERT INTO keys.e2 VALUES (5, 2, 4); COMMIT") == "40001"
    writer.rollback()


def test_a_dump_restores_the_key(cluster, connection, table):
    url = cluster.get_urls()[0]
    dump = subprocess.check_output(["pg_dump", "--schema=keys", url])
    connection.execute("DROP SCHEMA keys CASCADE")
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", url], input=dump, check=True)
    assert list_rows(connection) == [(1, 1), (2, 2)]
    assert get_sqlstate(connection, "INSERT INTO e3 VALUES (5, 3, 1)") == "23505"


def test_the_number_of_partitions_is_limited(connection, table):
    def format_creation(month):
        return f"CREATE TABLE e{month} PARTITION OF e FOR VALUES FROM ({month}) TO ({month + 1})"

    connection.execute(";".join(map(format_creation, range(4, 129))))
    assert get_sqlstate(connection, format_creation(129)) == "54000"
    assert get_sqlstate(connection, "INSERT INTO e VALUES (5, 128, 1)") == "23505"


def test_the_manuals_ledger_retains_and_drops_months(connection):
    connection.execute("CREATE SCHEMA manual; SET search_path = manual")
    page = (REPOSITORY / "docs" / "partitions.md").read_text()
    creation, rotation = re.findall(r"```sql\n(.*?)```", page, re.DOTALL)
    connection.execute(creation)
    connection.execute("""CREATE TABLE entries_2026_01 PARTITION OF entries
                          FOR VALUES FROM ('2026-01-01Z') TO ('2026-02-01Z')""")
    connection.execute(rotation)
    assert connection.execute("SELECT count(*) FROM pg_inherits WHERE inhparent = "
                              "'entries'::regclass").fetchone() == (2,)
