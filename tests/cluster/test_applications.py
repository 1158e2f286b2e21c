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


def run_checks(url, isolation_level=None):
    outcomes = []
    with psycopg.connect(url, autocommit=True) as client:
        client.isolation_level = isolation_level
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


def test_outcomes_at_read_committed(cluster, expected_outcomes):
    level = psycopg.IsolationLevel.READ_COMMITTED
    assert run_checks(cluster.get_urls()[0], level) == expected_outcomes


@pytest.mark.parametrize("trigger", [
    "TRIGGER counting BEFORE INSERT ON counted FOR EACH ROW",
    "TRIGGER counting AFTER INSERT ON counted FOR EACH ROW",
    "TRIGGER counting BEFORE INSERT ON counted",
    "TRIGGER counting AFTER INSERT ON counted",
    "CONSTRAINT TRIGGER counting AFTER INSERT ON counted INITIALLY DEFERRED FOR EACH ROW",
])
def test_concurrent_triggers_at_read_committed(cluster, connection, trigger):
    connection.execute(f"""
        SET search_path = public;
        CREATE TABLE counted (id serial PRIMARY KEY);
        CREATE TABLE counters (id int PRIMARY KEY, row_count int);
        INSERT INTO counters VALUES (1, 0);
        CREATE FUNCTION count_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE counters SET row_count = row_count + 1 WHERE id = 1; RETURN new; END $$;
        CREATE {trigger} EXECUTE FUNCTION count_row()""")

    def insert_rows(client_index):
        with cluster.connect(client_index % 2) as client:
            client.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
            for _ in range(10):
                with client.transaction():
                    client.execute("INSERT INTO counted DEFAULT VALUES")
                    client.execute("INSERT INTO counted DEFAULT VALUES")

    try:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(insert_rows, range(4)))
        assert connection.execute("SELECT row_count FROM counters").fetchone() == (80,)
    finally:
        connection.execute("DROP TABLE counted, counters; DROP FUNCTION count_row")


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


@pytest.mark.parametrize("locked_name, blocked_name", [
    ("log_view", "log"), ("log", "log_part"), ("log_part", "log")])
def test_lock_covers_the_tables_behind_a_name(cluster, connection, locked_name, blocked_name):
    connection.execute("""CREATE TABLE log (id int) PARTITION BY LIST (id);
                          CREATE TABLE log_part PARTITION OF log DEFAULT;
                          CREATE VIEW log_view AS TABLE log""")
    with connection.transaction(), cluster.connect() as other:
        connection.execute(f"LOCK {locked_name}")
        other.execute("SET lock_timeout = 50")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute(f"INSERT INTO {blocked_name} VALUES (1)")
    connection.execute("DROP TABLE log CASCADE")


@pytest.mark.parametrize("change", ["tenant = 0", "balance = 0"])
@pytest.mark.parametrize("condition", ["balance > 0", "balance + 1 > 1"])
@pytest.mark.parametrize("statement", [
    "SELECT FROM guarded WHERE id = 1 AND {} FOR UPDATE",
    "UPDATE guarded SET balance = balance - 1 WHERE id = 1 AND {}",
    "DELETE FROM guarded WHERE id + 0 = 1 AND {}",
])
def test_policy_is_rechecked_after_lock_wait(cluster, statement, condition, change):
    url = cluster.get_urls()[0]
    with psycopg.connect(url, autocommit=True) as owner:
        owner.execute("""
            DROP TABLE IF EXISTS guarded; DROP ROLE IF EXISTS guarded_role;
            CREATE ROLE guarded_role;
            CREATE TABLE guarded (id int PRIMARY KEY, tenant int, balance int NOT NULL);
            INSERT INTO guarded VALUES (1, 1, 1), (2, 1, 1);
            ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own_rows ON guarded USING (tenant = 1);
            GRANT ALL ON guarded TO PUBLIC""")
        with psycopg.connect(url) as tenant, ThreadPoolExecutor() as pool:
            tenant.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
            tenant.execute("SET ROLE guarded_role")
            with owner.transaction():
                owner.execute(f"UPDATE guarded SET {change} WHERE id = 1")
                waiter = pool.submit(tenant.execute, statement.format(condition))
                with pytest.raises(TimeoutError):
                    waiter.result(timeout=0.2)
            assert waiter.result().rowcount == 0
            owner.execute("SELECT FROM guarded WHERE id = 2 FOR UPDATE NOWAIT")
            with pytest.raises(psycopg.errors.NotNullViolation) as violation:
                tenant.execute("UPDATE guarded SET balance = NULL")
            assert violation.value.diag.message_detail is None
        owner.execute("DROP TABLE guarded; DROP ROLE guarded_role")
