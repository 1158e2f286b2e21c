"""Row counts and sizes, wherever the rows are: in recent versions, the row cache or table files."""

import subprocess

import pytest

from support.cluster import wait_until


def get_row_count(connection, table):
    query = "SELECT reltuples FROM pg_class WHERE oid = %s::regclass"
    return connection.execute(query, [table]).fetchone()[0]


@pytest.mark.parametrize("distribution", ["HASH (id)", "REPLICATION"])
def test_analyze_counts_recent_commits(connection, distribution):
    connection.execute("DROP TABLE IF EXISTS recent")
    connection.execute(
        f"CREATE TABLE recent (id int PRIMARY KEY, value int) DISTRIBUTE BY {distribution}")
    for statement, expected_count in [
        ("INSERT INTO recent SELECT generate_series(1, 60)", 60),
        ("UPDATE recent SET value = 1", 60),
        ("DELETE FROM recent WHERE id > 45", 45),
        ("TRUNCATE recent", 0),
    ]:
        connection.execute(statement)
        connection.execute("VACUUM ANALYZE recent")
        assert get_row_count(connection, "recent") == expected_count


def test_every_coordinator_measures_without_analyze(cluster, connection):
    connection.execute("CREATE TABLE polled AS SELECT generate_series(1, 500) AS id")
    other_connection = cluster.connect(1)
    wait_until(lambda: get_row_count(other_connection, "polled") == 500)


def test_large_tables_are_estimated_from_their_files(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    connection = cluster.connect()
    connection.execute("CREATE TABLE large (id int PRIMARY KEY, hash text)")
    # More than the row cache keeps unwritten.
    connection.execute(
        "INSERT INTO large SELECT g, md5(g::text) || md5((-g)::text)"
        " FROM generate_series(1, 400000) g")
    connection.execute("ANALYZE")
    assert get_row_count(connection, "large") == pytest.approx(400000, rel=0.1)
    file_size = cluster.get_metrics(cluster.wait_for_primary(0)["name"])[
        "snapshard_data_table_file_bytes"]
    (size,) = connection.execute("SELECT pg_relation_size('large')").fetchone()
    # The hashes have 32 random bytes, and a row has about 80 before compression.
    assert file_size > 0 and 32 * 400000 < size < 100 * 400000


def test_sizes_add_up(cluster, connection):
    connection.execute("""
        CREATE TABLE sized (id int PRIMARY KEY, name text UNIQUE, kind int);
        CREATE INDEX sized_kind ON sized (kind);
        CREATE VIEW sized_view AS SELECT * FROM sized""")
    connection.execute("INSERT INTO sized SELECT g, md5(g::text), g FROM generate_series(1, 600) g")
    table, name, kind, indexes, total, database, *others = connection.execute("""
        SELECT pg_relation_size('sized'), pg_relation_size('sized_name_key'),
               pg_table_size('sized_kind'), pg_indexes_size('sized'),
               pg_total_relation_size('sized'), pg_database_size(current_database()),
               pg_relation_size('sized_pkey'), pg_relation_size('sized_view'),
               pg_relation_size(999999)""").fetchone()
    assert table > 600 * 32 and name > 600 * 32 > kind > 0
    assert (indexes, total) == pytest.approx((name + kind, table + name + kind), rel=0.3)
    assert database >= 0.7 * total and others == [0, 0, None]
    listing = subprocess.run(["psql", cluster.get_urls()[0], "-Atc", r"\dt+ sized"],
                             check=True, capture_output=True, text=True).stdout
    assert " kB|" in listing
