"""`snapshard cluster verify` accepts intact data under load, and names each planted damage."""

import concurrent.futures
import random
import re
import subprocess
import threading

import psycopg
import pytest

from support.cluster import BINARY, run_cluster, wait_until

SCHEMA = """
CREATE TABLE lost_row (name text PRIMARY KEY);
INSERT INTO lost_row SELECT 'name' || g FROM generate_series(1, 50000) g UNION SELECT 'lost-row';
CREATE TABLE changed_row (id int PRIMARY KEY, note text);
INSERT INTO changed_row VALUES (7, 'note-before'), (8, 'other');
CREATE TABLE lost_entry (id int PRIMARY KEY, tag text);
CREATE INDEX tags ON lost_entry (lower(tag)) WHERE id > 0;
INSERT INTO lost_entry VALUES (3, 'LOST-ENTRY'), (4, NULL), (-1, 'excluded');
CREATE TABLE stale_entry (id int, color text);
CREATE INDEX colors ON stale_entry (color);
INSERT INTO stale_entry VALUES (5, 'color-old');
CREATE TABLE users (id int PRIMARY KEY, email text CONSTRAINT emails UNIQUE);
INSERT INTO users VALUES (1, 'email-one'), (2, 'email-two'), (3, NULL), (4, NULL);
CREATE TABLE parents (name text PRIMARY KEY);
CREATE TABLE children (id int PRIMARY KEY, parent text CONSTRAINT parentage REFERENCES parents);
INSERT INTO parents VALUES ('lost-parent'), ('kept');
INSERT INTO children VALUES (1, 'lost-parent'), (2, 'lost-parent'), (3, 'kept'), (4, NULL);
CREATE TABLE rates (id int PRIMARY KEY, rate text) DISTRIBUTE BY REPLICATION;
INSERT INTO rates VALUES (9, 'rate-old');
CREATE TABLE wrong_key (name text PRIMARY KEY);
INSERT INTO wrong_key VALUES ('key-old');
CREATE TYPE color AS ENUM ('label-old', 'element-old', 'red');
CREATE TABLE painted (id int PRIMARY KEY, color color, colors color[]);
INSERT INTO painted VALUES (1, 'label-old', NULL), (2, NULL, '{red,element-old}'),
    (3, 'red', '{red,NULL}');
CREATE TABLE seats (id int PRIMARY KEY, seat text CONSTRAINT seating UNIQUE DEFERRABLE);
INSERT INTO seats VALUES (1, 'seat-one'), (2, 'seat-two'), (3, NULL), (4, NULL);
CREATE TABLE orders (id int, month int, token text CONSTRAINT tokens UNIQUE)
    PARTITION BY LIST (month);
CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1);
CREATE TABLE orders_2 PARTITION OF orders FOR VALUES IN (2);
INSERT INTO orders VALUES (1, 1, 'token-one'), (2, 2, 'token-two'), (3, 1, NULL), (4, 2, NULL);
CREATE TABLE intact (id int PRIMARY KEY, code text UNIQUE);
INSERT INTO intact SELECT g, g FROM generate_series(1, 100) g;
"""

# An edit of edit_store, the members to which it is applied, and the expected report.
DAMAGES = [
    ("lost-row", "data-*-0",
     r"table public.lost_row: replica data-\d-0 differs from data-\d-1 \(\d+ found, \d+ expected\)"
     r"\n  missing: row \(name=lost-row\)"),
    ("note-before=note-behind", "data-*-2",
     r"table public.changed_row: replica data-\d-2 differs from data-\d-0 .*"
     r"\n  missing: row \(id=7\)\n  unexpected: row \(id=7\)"),
    ("lost-entry", "data-*",
     r"index tags of table public.lost_entry: the entries differ from the rows on group \d .*"
     r"\n  missing: row \(id=3\)"),
    ("color-old=color-new", "data-*",
     r"index colors of table public.stale_entry: the entries differ from the rows .*"
     r"\n  missing: row \(id=5, color=color-new\)\n  unexpected: stored key .*color-old"),
    ("email-two=email-one", "data-*",
     r"index emails of table public.users: a key is duplicated, .*"
     r"\n  missing: row \(id=2\)\n  unexpected: stored key .*email-two"),
    ("lost-parent", "data-*",
     r"foreign key parentage of table public.children: 2 rows reference no row"
     r"\n  missing: key \(lost-parent\)"),
    ("rate-old=rate-new", "data-1-*",
     r"table public.rates: the copy on group 1 differs from that on group 0 .*"
     r"\n  missing: row \(id=9\)"),
    ("key-old=key-new", "data-*",
     r"table public.wrong_key: group \d has invalid rows \(1 found, 0 expected\)"
     r"\n  unexpected: row \(name=key-new\) \[it has the stored key .*key-old"),
    ("label-old=label-new", "data-*",
     r"column color of table public.painted: 1 rows have a label that the enum lacks"
     r"\n  example: value \(label-new\)"),
    ("element-old=element-new", "data-*", r"column colors of table public.painted: 1 rows"),
    ("seat-two=seat-one", "data-*",
     r"(?s)index seating of table public.seats: the entries differ.*"
     r"unique constraint seating of table public.seats: 1 keys are duplicated"
     r"\n  example: key \(seat-one\)"),
    ("token-two=token-one", "data-*",
     r"unique constraint tokens of table public.orders: 1 keys are duplicated"
     r"\n  example: key \(token-one\)"),
]


def move_rows_to_table_files(cluster):
    """Exceeds a row cache's largest dirty limit, 20 MiB. `verify` waits for every member."""
    cluster.run("verify")
    cluster.connect().execute(
        "CREATE TABLE filler (id int PRIMARY KEY, body text) DISTRIBUTE BY REPLICATION;"
        "INSERT INTO filler SELECT g, repeat('x', 100000) FROM generate_series(1, 220) g")
    cluster.run("verify")


@pytest.fixture(scope="module")
def damage_report(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), coordinators=1) as cluster:
        connection = cluster.connect()
        for statement in SCHEMA.split(";\n"):
            connection.execute(statement)
        move_rows_to_table_files(cluster)
        cluster.kill(*(node["name"] for node in cluster.get_nodes()))
        applied_edits = set()
        for directory in (cluster.directory / "data").glob("data-*"):
            edits = [edit for edit, pattern, _ in DAMAGES if directory.match(pattern)]
            applied_edits.update(subprocess.check_output(
                [BINARY.with_name("edit_store"), directory / "store", *edits], text=True).split())
        assert applied_edits == {edit for edit, _, _ in DAMAGES}
        cluster.run("up")
        return cluster.run("verify", check=False)


@pytest.mark.parametrize("expected", [pytest.param(text, id=edit) for edit, _, text in DAMAGES])
def test_names_planted_damage(damage_report, expected):
    assert re.search(expected, damage_report.stdout), damage_report.stdout


def test_fails_only_the_damaged_checks(damage_report):
    assert damage_report.returncode != 0
    # The duplicates of a deferrable key and across partitions also differ from their index entries.
    assert f"{len(DAMAGES) + 2} checks failed" in damage_report.stderr, damage_report.stdout


def test_finds_damage_in_a_created_database(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.connect().execute('CREATE DATABASE "other/db"')
    cluster.connect().execute("CREATE DATABASE unused")
    cluster.connect(dbname="other/db").execute(
        "CREATE TABLE parents (name text PRIMARY KEY); INSERT INTO parents VALUES ('lost-parent');"
        "CREATE TABLE children (id int PRIMARY KEY, parent text REFERENCES parents);"
        "INSERT INTO children VALUES (1, 'lost-parent')")
    move_rows_to_table_files(cluster)
    cluster.kill(*(node["name"] for node in cluster.get_nodes()))
    for directory in (cluster.directory / "data").glob("data-*"):
        subprocess.check_call([BINARY.with_name("edit_store"), directory / "store", "lost-parent"])
    cluster.run("up")
    result = cluster.run("verify", check=False)
    assert result.returncode == 1 and "1 checks failed" in result.stderr
    assert re.search(r'(?s)Database "other/db":\nforeign key children_parent_fkey .*'
                     r'Database "unused":\nChecked 0 tables', result.stdout), result.stdout


def test_accepts_a_cluster_under_load(cluster, connection):
    connection.execute('''
        CREATE TABLE "Accounts; --" (id numeric PRIMARY KEY, "Code" bigint UNIQUE, unused text);
        CREATE TABLE cards (id int PRIMARY KEY, "Owner" numeric REFERENCES "Accounts; --");
        CREATE INDEX ON cards ("Owner" DESC);
        INSERT INTO "Accounts; --" SELECT g, g FROM generate_series(0, 19999) g;
        ALTER TABLE "Accounts; --" DROP unused, ADD region int DEFAULT 5''')
    connection.execute('CREATE INDEX ON "Accounts; --" (region)')
    is_finished = threading.Event()

    def write_rows():
        writer = cluster.connect(1)
        while not is_finished.is_set():
            key = random.randrange(20000)
            writer.execute(f'''
                UPDATE "Accounts; --" SET "Code" = "Code" + 20000, id = id + 0.0 WHERE id = {key};
                DELETE FROM cards WHERE id = {key % 50};
                INSERT INTO cards VALUES ({key % 50}, {key})''')

    with concurrent.futures.ThreadPoolExecutor() as executor:
        load = executor.submit(write_rows)
        try:
            wait_until(lambda: load.done() or connection.execute("TABLE cards").rowcount == 50)
            output = cluster.run("verify").stdout
        finally:
            is_finished.set()
        load.result()
    assert output == ("Checked 2 tables with 20050 rows and 40050 index entries on 9 replicas, "
                      "and 1 foreign keys\n")


def test_only_a_superuser_gets_the_plan(connection):
    connection.execute("CREATE ROLE clerk")
    connection.execute("SET ROLE clerk")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("SELECT snapshard_plan_verification()")


def test_reports_a_stopped_member_unless_it_returns_in_time(start_cluster):
    cluster = start_cluster(groups=1)
    cluster.connect(1).execute("CREATE TABLE items AS SELECT 1 AS id")
    cluster.wait_until_recovered()
    cluster.kill("data-0-0", "coordinator-0")
    cluster.connect(1).execute("TABLE items")
    result = cluster.run("verify", "--timeout", 1, check=False)
    assert result.returncode != 0
    assert "data-0-0 could not be checked" in result.stdout
    assert "with 1 rows and 0 index entries on 2 replicas" in result.stdout

    with concurrent.futures.ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run, "verify")
        observer = cluster.connect(1)
        wait_until(lambda: observer.execute(
            "SELECT FROM pg_stat_activity WHERE state = 'idle in transaction'").rowcount)
        observer.execute("DELETE FROM items")
        cluster.run("start", "data-0-0")
        assert "with 1 rows and 0 index entries on 3 replicas" in verification.result().stdout
