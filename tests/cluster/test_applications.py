"""Schemas with PostgreSQL's features behave as there, also in copies and after failovers.

A file of applications/ creates a schema. Each line after `-- checks` is a statement whose outcome
must equal PostgreSQL's.
"""

import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from test_backup import run_tool

SCRIPTS = [path.read_text().split("-- checks\n")
           for path in sorted(Path(__file__).with_name("applications").glob("*.sql"))]


def load_script(url, script):
    subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", url], input=script, check=True,
                   text=True)


def run_checks(url):
    outcomes = []
    with psycopg.connect(url, autocommit=True) as client:
        for _, checks in SCRIPTS:
            with client.transaction(force_rollback=True):
                for statement in checks.splitlines():
                    try:
                        with client.transaction():
                            cursor = client.execute(statement)
                            outcome = cursor.description and sorted(cursor.fetchall(), key=repr)
                    except psycopg.Error as error:
                        outcome = error.sqlstate
                    outcomes.append((statement, outcome))
    return outcomes


@pytest.fixture(scope="module")
def expected_outcomes(cluster, postgresql_url):
    for url in (cluster.get_urls()[0], postgresql_url):
        for setup, _ in SCRIPTS:
            load_script(url, setup)
    return run_checks(postgresql_url)


def test_original_behaves_as_in_postgresql(cluster, expected_outcomes):
    assert run_checks(cluster.get_urls()[1]) == expected_outcomes


def test_restored_backup_survives_failovers(cluster, expected_outcomes, start_cluster, tmp_path):
    target = start_cluster()
    run_tool("backup", cluster, tmp_path / "backup")
    run_tool("restore", target, tmp_path / "backup")
    assert run_checks(target.get_urls()[0]) == expected_outcomes
    target.run("verify")
    target.kill(*(target.wait_for_primary(group)["name"] for group in (None, 0, 1)))
    for group in (None, 0, 1):
        target.wait_for_primary(group)
    assert run_checks(target.get_urls()[1]) == expected_outcomes


@pytest.mark.parametrize("source_name, target_name", [
    ("snapshard", "postgresql"), ("snapshard", "snapshard"), ("postgresql", "snapshard")])
def test_pg_dump(cluster, expected_outcomes, start_cluster, postgresql_url, postgresql_connection,
                 source_name, target_name):
    if target_name == "postgresql":
        postgresql_connection.execute("CREATE DATABASE copy")
        target_url = psycopg.conninfo.make_conninfo(postgresql_url, dbname="copy")
    else:
        target_url = start_cluster().get_urls()[0]
    source_url = postgresql_url if source_name == "postgresql" else cluster.get_urls()[0]
    load_script(target_url, subprocess.run(["pg_dump", "--no-owner", source_url], check=True,
                                           stdout=subprocess.PIPE, text=True).stdout)
    assert run_checks(target_url) == expected_outcomes


@pytest.mark.parametrize("level", ["repeatable read", "read committed"])
def test_concurrent_triggers_keep_the_balances(start_cluster, level):
    own_cluster = start_cluster()
    for setup, _ in SCRIPTS:
        load_script(own_cluster.get_urls()[0], setup)

    def post_batches(seed):
        generator = random.Random(seed)
        with own_cluster.connect(seed % 2) as client:
            client.execute(f"SET default_transaction_isolation = '{level}'")
            for batch in range(100 * seed + 100, 100 * seed + 140):
                source, target = sorted(generator.sample(range(1, 5), 2))
                client.execute("INSERT INTO posting.entries VALUES (%s, %s, -5), (%s, %s, 5)",
                               [batch, source, batch, target])

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(post_batches, range(6)))
    with own_cluster.connect() as client:
        assert client.execute("SELECT count(*) FROM posting.entries").fetchone() == (482,)
        expected = client.execute("""SELECT account, sum(amount), count(*) FROM posting.entries
                                     GROUP BY 1 ORDER BY 1""").fetchall()
        assert client.execute("SELECT * FROM posting.accounts ORDER BY 1").fetchall() == expected
