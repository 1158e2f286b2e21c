"""The declaration of reservable columns, and the interleavings of their increments."""

import subprocess

import pytest

from support.change_feed import read_current_lsn
from test_backup import run_tool
from test_change_feed import get_sqlstate, open_feed
from test_isolation import read_scenarios, run_scenario

SETUP = """
DROP TABLE IF EXISTS wallets, postings;
DROP DOMAIN IF EXISTS amount;
CREATE DOMAIN amount AS numeric(5, 2) CHECK (VALUE >= 0);
CREATE TABLE wallets (
    id bigint PRIMARY KEY, balance bigint NOT NULL, held int DEFAULT 0, price amount DEFAULT 1,
    hits smallint DEFAULT 0, code text UNIQUE, status text DEFAULT 'open', note text,
    updated_at timestamptz, CHECK (status = 'credit' OR balance - held >= 0));
ALTER TABLE wallets ALTER COLUMN balance SET (reservable = true), ALTER held SET (reservable),
    ALTER price SET (reservable = on), ALTER hits SET (reservable = 'true');
CREATE TABLE postings (wallet_id bigint REFERENCES wallets, delta int);
CREATE OR REPLACE FUNCTION withdraw(wallet bigint, debit int) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    UPDATE wallets SET balance = balance - debit WHERE id = wallet AND balance >= debit;
    RETURN FOUND;
END $$;
CREATE OR REPLACE FUNCTION apply_posting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE wallets SET balance = balance + NEW.delta WHERE id = NEW.wallet_id;
    RETURN NULL;
END $$;
CREATE TRIGGER apply_posting AFTER INSERT ON postings FOR EACH ROW WHEN (NEW.delta <> 0)
    EXECUTE FUNCTION apply_posting();
INSERT INTO wallets (id, balance, code) VALUES (1, 100, 'one'), (2, 100, 'two');
"""
PARTITIONS = """
CREATE TABLE totals (id int, day int, total numeric, PRIMARY KEY (id, day))
    PARTITION BY RANGE (day);
CREATE TABLE old_totals PARTITION OF totals FOR VALUES FROM (0) TO (10);
ALTER TABLE totals ALTER total SET (reservable = true);
CREATE TABLE new_totals PARTITION OF totals DEFAULT;
"""
DECLARATIONS = """SELECT attrelid::regclass || '.' || attname FROM pg_attribute
                  WHERE attoptions = '{reservable=true}' ORDER BY 1"""


@pytest.mark.parametrize("steps", read_scenarios("reservable_columns.txt"))
def test_scenario(cluster, steps):
    run_scenario(cluster.get_urls(), steps, "read committed", SETUP)


@pytest.mark.parametrize("statement, sqlstate", [
    ("ALTER TABLE wallets ALTER note SET (reservable = true)", "0A000"),
    ("ALTER TABLE wallets ALTER id SET (reservable = true)", "0A000"),
    ("ALTER TABLE wallets ALTER missing SET (reservable = true)", "42703"),
    ("ALTER TABLE wallets ALTER balance SET (reservable = maybe)", "22023"),
    ("ALTER TABLE wallets ALTER balance SET (reservable = true, n_distinct = 1)", "0A000"),
    ("ALTER TABLE wallets ALTER balance RESET (n_distinct)", "0A000"),
    ("ALTER TABLE wallets ALTER hits TYPE real", "0A000"),
    ("ALTER TABLE wallets ADD UNIQUE (hits, id)", "0A000"),
    ("ALTER TABLE wallets ADD doubled int GENERATED ALWAYS AS (2 * hits) STORED", "0A000"),
    ("ALTER TABLE wallets ALTER balance ADD GENERATED ALWAYS AS IDENTITY", "0A000"),
    ("CREATE INDEX ON wallets (id) WHERE hits > 0", "0A000"),
    ("CREATE INDEX CONCURRENTLY ON wallets (hits)", "0A000"),
    ("CREATE INDEX ON old_totals (total)", "0A000"),
    ("ALTER TABLE old_totals ALTER total RESET (reservable)", "42P16"),
    ("ALTER TABLE wallets ALTER hits SET (reservable = off); CREATE INDEX ON wallets (hits)", None),
    ("ALTER TABLE wallets DROP hits", None),
])
def test_conflicting_ddl_is_refused(connection, statement, sqlstate):
    connection.execute(f"{SETUP} DROP TABLE IF EXISTS totals; {PARTITIONS}")
    assert get_sqlstate(connection, statement) == sqlstate


@pytest.mark.parametrize("statement, is_increment", [
    ("UPDATE wallets SET hits = hits + 1 WHERE code = 'one' AND balance BETWEEN 1 AND held + 5",
     True),
    ("UPDATE totals SET total = total - 0.5 WHERE id = 1 AND day = 1", True),
    ("UPDATE new_totals SET total = total + 1 WHERE id = 1 AND day = 11", True),
    ("UPDATE wallets SET hits = hits + 1 WHERE id = 1 RETURNING id", False),
    ("UPDATE wallets SET hits = hits + 1 WHERE id > 1", False),
    ("UPDATE wallets SET hits = 1 - hits WHERE id = 1", False),
    ("UPDATE wallets SET hits = hits + held WHERE id = 1", False),
    ("UPDATE wallets SET hits = hits + 1, held = 0 WHERE id = 1", False),
    ("UPDATE wallets SET hits = hits + 1, note = note || 'x' WHERE id = 1", False),
    ("UPDATE wallets SET hits = hits + 1, note = hits WHERE id = 1", False),
    ("UPDATE wallets SET hits = hits + 1, code = 'x' WHERE id = 1", False),
    ("UPDATE wallets SET hits = hits + 1, status = 'x' WHERE id = 1", False),
    ("UPDATE wallets SET hits = hits + 1 WHERE id = 1 AND balance % 2 = 0", False),
    ("UPDATE wallets SET price = (price + 1)::int WHERE id = 1", False),
    ("UPDATE wallets SET balance = balance + 1::float8 WHERE id = 1", False),
])
def test_explain_shows_an_increment(connection, statement, is_increment):
    with connection.transaction(force_rollback=True):
        connection.execute(f"{SETUP} DROP TABLE IF EXISTS totals; {PARTITIONS}")
        plan = str(connection.execute(f"EXPLAIN {statement}").fetchall())
        assert ("(increment)" in plan) == is_increment


def test_backup_and_dump_keep_the_declarations(cluster, connection, start_cluster, tmp_path):
    connection.execute(f"{SETUP} DROP TABLE IF EXISTS totals; {PARTITIONS}")
    expected = connection.execute(DECLARATIONS).fetchall()
    assert len(expected) == 7
    target = start_cluster(groups=1, coordinators=1)
    run_tool("backup", cluster, tmp_path / "backup")
    run_tool("restore", target, tmp_path / "backup")
    with target.connect() as copy:
        assert copy.execute(DECLARATIONS).fetchall() == expected
        copy.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        dump = subprocess.check_output(["pg_dump", cluster.get_urls()[0]])
        command = ["psql", "-Xqv", "ON_ERROR_STOP=1", target.get_urls()[0]]
        subprocess.run(command, input=dump, check=True)
        assert copy.execute(DECLARATIONS).fetchall() == expected


def test_change_feed_has_the_rows_in_commit_order(cluster, connection):
    schema = """CREATE TABLE fees (id int PRIMARY KEY, total int); INSERT INTO fees VALUES (1, 0);
                ALTER TABLE fees ALTER total SET (reservable = true), REPLICA IDENTITY FULL"""
    with open_feed(cluster.get_urls()[0], connection, schema, "FOR TABLE fees") as feed, \
            cluster.connect() as first, cluster.connect(1) as second:
        for client, amount in ((first, 1), (second, 10)):
            client.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            for _ in range(2):
                client.execute("UPDATE fees SET total = total + %s WHERE id = 1", [amount])
        second.execute("COMMIT")
        first.execute("UPDATE fees SET total = total * 2 WHERE id = 1")
        first.execute("COMMIT")
        transactions = feed.read_transactions(read_current_lsn(connection))
        assert [entry.changes for entry in transactions] == [
            ["U fees O(1,0) N(1,20)"], ["U fees O(1,20) N(1,44)"]]
