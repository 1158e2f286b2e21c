"""GIN indexes and global non-unique indexes in upgrades, backups, dumps and resizes."""

import subprocess

import psycopg
import pytest

from support.cluster import reserve_cluster, run_snapshard
from support.postgresql import PROGRAM_DIRECTORY
from support.releases import get_released_binary

ROW_COUNT = 400
PARTITIONS = """PARTITION BY RANGE (id);
    CREATE TABLE {0}_1 PARTITION OF {0} FOR VALUES FROM (0) TO (200);
    CREATE TABLE {0}_2 PARTITION OF {0} FOR VALUES FROM (200) TO (400)"""


def create_table(connection, name, is_partitioned=False):
    connection.execute(f"""
        CREATE TABLE {name} (id int PRIMARY KEY, owner int, body jsonb)
            {PARTITIONS.format(name) if is_partitioned else ""};
        INSERT INTO {name} SELECT g, g % 50, jsonb_build_object('owner', g % 50)
            FROM generate_series(0, {ROW_COUNT - 1}) g;
        CREATE INDEX {name}_body ON {name} USING gin (body)""")


def explain_lookup(connection, table, condition):
    """Checks the rows of owner 7, and returns the plan that finds them."""
    query = f"SELECT id FROM {table} WHERE {condition}"
    assert sorted(connection.execute(query)) == [(n,) for n in range(7, ROW_COUNT, 50)]
    return str(connection.execute(f"EXPLAIN {query}").fetchall())


def uses_gin_index(connection, table):
    return "Index Scan" in explain_lookup(connection, table, """body @> '{"owner": 7}'""")


def uses_global_index(connection, table):
    return "Global Index Scan" in explain_lookup(connection, table, "owner = 7")


def test_gin_index_of_an_earlier_release_is_unused_until_it_is_built(tmp_path):
    old_binary = get_released_binary("85d957d2")
    tables = ["plain", "parted", "during_upgrade"]
    with reserve_cluster(tmp_path / "cluster", 1, 1) as cluster:
        cluster.run("up", "--groups", 1, "--coordinators", 1, "--event-loops", 1,
                    "--port", cluster.first_port, binary=old_binary)
        url = cluster.get_urls()[0]
        create_table(cluster.connect(), "plain")
        create_table(cluster.connect(), "parted", is_partitioned=True)
        run_snapshard("backup", "--url", url, tmp_path / "backup", binary=old_binary)
        cluster.run("down", binary=old_binary)

        cluster.run("up")
        connection = cluster.connect()
        create_table(connection, "during_upgrade")
        connection.execute("REINDEX TABLE plain")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("CREATE INDEX ON plain (owner) WITH (global)")
        assert not any(uses_gin_index(connection, table) for table in tables)
        cluster.run("raise-version")
        connection.execute("""
            UPDATE plain SET body = body || '{"state": 1}';
            CREATE TABLE parted_3 PARTITION OF parted DEFAULT;
            REINDEX TABLE parted_1""")
        assert not any(uses_gin_index(connection, table) for table in tables)
        assert uses_gin_index(connection, "(TABLE parted_1 UNION ALL TABLE parted_2) both_parts")

        # A new index of a partitioned table adopts the empty one of a partition.
        connection.execute("""
            CREATE TABLE adopter (LIKE plain INCLUDING ALL) PARTITION BY RANGE (id);
            ALTER TABLE adopter ATTACH PARTITION during_upgrade DEFAULT""")
        assert not uses_gin_index(connection, "adopter")
        cluster.run("verify")
        for table in "plain", "parted", "adopter":
            connection.execute(f"REINDEX TABLE {table}")
            assert uses_gin_index(connection, table)
        cluster.run("verify")

        connection.execute("DROP TABLE plain, parted, adopter")
        run_snapshard("restore", "--url", url, tmp_path / "backup")
        assert uses_gin_index(connection, "plain") and uses_gin_index(connection, "parted")


def test_indexes_outlast_a_resize_a_backup_and_a_dump(tmp_path, start_cluster, postgresql_url):
    cluster = start_cluster(groups=1, coordinators=1)
    connection = cluster.connect()
    url = cluster.get_urls()[0]
    tables = ["plain", "parted"]

    def check_indexes():
        for table in tables:
            connection.execute(f"""UPDATE {table} SET owner = owner + 50,
                body = jsonb_build_object('owner', owner + 50) WHERE owner <> 7""")
            assert uses_gin_index(connection, table) and uses_global_index(connection, table)
        cluster.run("verify")

    for table in tables:
        create_table(connection, table, is_partitioned=table == "parted")
        connection.execute(f"CREATE INDEX ON {table} (owner) WITH (global)")
    cluster.run("add-group")
    check_indexes()
    # The index is local while its first key distributes the rows.
    connection.execute("ALTER TABLE plain DISTRIBUTE BY HASH (owner)")
    assert not uses_global_index(connection, "plain")
    connection.execute("ALTER TABLE plain DISTRIBUTE BY HASH (id)")

    run_snapshard("backup", "--url", url, tmp_path / "backup")
    dump_file = tmp_path / "dump.sql"
    subprocess.run([PROGRAM_DIRECTORY / "pg_dump", "--no-owner", "--file", dump_file, url],
                   check=True)
    load_dump = [PROGRAM_DIRECTORY / "psql", "--set=ON_ERROR_STOP=1", "--file", dump_file]
    connection.execute("DROP TABLE plain, parted")
    run_snapshard("restore", "--url", url, tmp_path / "backup")
    check_indexes()
    connection.execute("DROP TABLE plain, parted")
    subprocess.run([*load_dump, url], check=True)
    check_indexes()
    with psycopg.connect(postgresql_url, autocommit=True) as reference:
        reference.execute("CREATE DATABASE postgres_index_kinds")
    subprocess.run([*load_dump, f"{postgresql_url}_index_kinds"], check=True)


@pytest.mark.parametrize("statement, sqlstate", [
    ("CREATE UNIQUE INDEX ON refused (n) WITH (global)", "0A000"),
    ("CREATE INDEX ON refused USING gin (numbers) WITH (global)", "0A000"),
    ("CREATE INDEX ON refused (n) WITH (global = sometimes)", "0A000"),
    ("CREATE INDEX ON refused_1 (n) WITH (global)", "0A000"),
    ("INSERT INTO refused SELECT 1, 1, array_agg(g) FROM generate_series(0, 100000) g", "54000"),
])
def test_refused_statements(connection, statement, sqlstate):
    with pytest.raises(psycopg.Error) as error, connection.transaction():
        connection.execute(f"""
            CREATE TABLE refused (id int, n int, numbers int[]) {PARTITIONS.format("refused")};
            CREATE INDEX ON refused USING gin (numbers)""")
        connection.execute(statement)
    assert error.value.sqlstate == sqlstate


@pytest.mark.parametrize("condition", ["""body @> '{"owner": 77, "state": 1}'""", "owner = 77"])
def test_serializable_search_conflicts_with_a_new_match(start_cluster, condition):
    cluster = start_cluster(groups=2, coordinators=1)
    connections = [cluster.connect(), cluster.connect()]
    create_table(connections[0], "plain")
    connections[0].execute("CREATE INDEX ON plain (owner) WITH (global)")
    query = f"SELECT id FROM plain WHERE {condition}"
    assert "Index Scan" in str(connections[0].execute(f"EXPLAIN {query}").fetchall())
    for connection in connections:
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert connection.execute(query).fetchall() == []
    with pytest.raises(psycopg.errors.SerializationFailure):
        for row_id, connection in enumerate(connections):
            connection.execute(f"""UPDATE plain SET owner = 77, body = '{{"owner": 77, "state": 1}}'
                WHERE id = {row_id}; COMMIT""")


def test_copy_of_a_shard_has_only_its_rows_when_a_policy_selects_an_index(start_cluster):
    connection = start_cluster(groups=3, coordinators=1).connect()
    create_table(connection, "plain")
    connection.execute("""
        CREATE INDEX ON plain (owner) WITH (global);
        CREATE ROLE reader;
        GRANT SELECT ON plain TO reader;
        ALTER TABLE plain ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON plain USING (true)""")

    def copy_shard(shard):
        with connection.cursor().copy(f"COPY plain (id) TO STDOUT (SHARD {shard})") as copy:
            return sorted(int(row[0]) for row in copy.rows())

    shards = [copy_shard(shard) for shard in range(3)]
    for condition in ["owner = 7", "owner IN (7, 8)", "owner BETWEEN 7 AND 9", "id = 7",
                      "id IN (1, 2, 3, 4)", "id = 1 OR owner = 7"]:
        connection.execute(f"ALTER POLICY visible ON plain USING ({condition}); SET ROLE reader")
        visible_ids = {row_id for (row_id,) in connection.execute("SELECT id FROM plain")}
        for shard, row_ids in enumerate(shards):
            assert copy_shard(shard) == sorted(visible_ids.intersection(row_ids)), condition
        connection.execute("RESET ROLE")
