"""Only the configured name selects the cluster's database."""

import asyncio
import re
import subprocess

import asyncpg
import psycopg
import pytest

from support.cluster import reserve_cluster


@pytest.mark.parametrize("name", ["postgres", "template1", "Snapshard", "snapshard "])
def test_another_name_is_refused_after_authentication(cluster, name):
    with pytest.raises(asyncpg.InvalidCatalogNameError, match=f'"{name}" does not exist'):
        asyncio.run(asyncpg.connect(cluster.get_urls()[0], database=name))
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(dbname=name, password="wrong")


def test_pg_restore_into_another_name_keeps_the_rows(cluster, connection, tmp_path):
    url = cluster.get_urls()[0]
    connection.execute("CREATE TABLE payments (id int)")
    subprocess.run(["pg_dump", "--format=custom", "--file", tmp_path / "dump", url], check=True)
    connection.execute("INSERT INTO payments VALUES (1)")
    scratch_url = psycopg.conninfo.make_conninfo(url, dbname="scratch")
    result = subprocess.run(["pg_restore", "--clean", "--dbname", scratch_url, tmp_path / "dump"])
    assert connection.execute("TABLE payments").fetchall() == [(1,)]
    assert result.returncode == 1


def test_a_statement_cannot_name_another_database(connection):
    connection.execute("CREATE SEQUENCE ids; GRANT CONNECT ON DATABASE snapshard TO PUBLIC")
    assert connection.execute("SELECT nextval('SNAPSHARD.public.ids')").fetchone() == (1,)
    with pytest.raises(psycopg.errors.InvalidCatalogName):
        connection.execute("GRANT CONNECT ON DATABASE snapshard, scratch TO PUBLIC")
    for statement in ["SELECT setval('scratch.public.ids', 9)",
                      "SELECT to_regclass(current_schema() || '.public.ids')",
                      "DROP SEQUENCE scratch.public.ids"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(statement)


def test_the_configuration_names_the_database(tmp_path):
    with reserve_cluster(tmp_path) as cluster:
        cluster.run("up", "--database", "wallet", "--groups", 1, "--coordinators", 1,
                    "--port", cluster.first_port)
        cluster.connect().execute(
            "CREATE VIEW names AS SELECT current_database() UNION SELECT datname FROM pg_database "
            "UNION SELECT datname FROM pg_stat_activity "
            "UNION SELECT catalog_name FROM information_schema.schemata")
        assert cluster.connect().execute("TABLE names").fetchall() == [("wallet",)]
        with pytest.raises(psycopg.OperationalError, match='"snapshard" does not exist'):
            cluster.connect(dbname="snapshard")

        cluster.run("stop", "coordinator-0")
        config = cluster.config_file.read_text()
        cluster.config_file.write_text(re.sub(r"database_name = .*\n", "", config))
        cluster.run("up")
        assert cluster.connect().execute("TABLE names").fetchall() == [("snapshard",)]
