"""Column, database and default privileges, and predefined roles, compared with PostgreSQL."""

import contextlib
import subprocess

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import reserve_cluster, run_snapshard
from support.postgresql import PROGRAM_DIRECTORY
from support.releases import get_released_binary

ROLES = """
CREATE USER owner PASSWORD 'password';
CREATE ROLE clerks;
CREATE USER clerk PASSWORD 'password' IN ROLE clerks;
CREATE USER oncall PASSWORD 'password' CONNECTION LIMIT 5 VALID UNTIL '2100-01-02 03:04:05+00';
"""
DENIED = "42501"
# The role (None for the administrator), its statement, and the SQLSTATE if it fails.
STEPS = [
    ("owner", """
     CREATE TABLE cards (id int PRIMARY KEY, gone int, holder text CHECK (holder <> ''), pan text);
     ALTER TABLE cards DROP gone;
     INSERT INTO cards VALUES (1, 'ana', '4111');
     CREATE VIEW card_view AS SELECT * FROM cards;
     CREATE TABLE notes (id int, text text);
     GRANT ALL ON notes TO clerk;
     GRANT CREATE ON SCHEMA public TO clerk;
     GRANT SELECT (id, holder), UPDATE (holder), INSERT (id, holder) ON cards TO clerks;
     GRANT ALL (id) ON card_view TO PUBLIC""", None),
    ("owner", "GRANT DELETE (id) ON cards TO clerk", "0LP01"),
    ("owner", "GRANT SELECT (gone) ON cards TO clerk", "42703"),
    ("clerk", "SELECT id, holder, (SELECT count(*) FROM cards) FROM cards", None),
    ("clerk", "SELECT id FROM cards FOR UPDATE", None),
    ("clerk", "SELECT id FROM card_view", None),
    ("clerk", "SELECT column_name::text FROM information_schema.columns "
              "WHERE table_name = 'cards' ORDER BY 1", None),
    ("clerk", "CREATE VIEW own_view AS SELECT id FROM cards; SELECT * FROM own_view", None),
    ("clerk", "CREATE VIEW pan_view AS SELECT pan FROM cards; SELECT 1 FROM pan_view", DENIED),
    ("clerk", "CREATE FUNCTION pans() RETURNS SETOF text STABLE LANGUAGE sql "
              "AS 'SELECT pan FROM cards'; SELECT * FROM pans()", DENIED),
    *[("clerk", statement, DENIED) for statement in [
        "SELECT pan FROM cards", "TABLE cards", "SELECT c FROM cards c",
        "SELECT to_jsonb(c.*) FROM cards c", "SELECT id FROM cards WHERE pan LIKE '4%'",
        "SELECT id FROM cards ORDER BY pan", "SELECT count(*) FROM cards GROUP BY pan",
        "SELECT rank() OVER (ORDER BY pan) FROM cards", "SELECT c FROM cards AS t (a, b, c)",
        "SELECT 1 FROM cards JOIN (SELECT '4111' AS pan) g USING (pan)",
        "SELECT 1 FROM cards NATURAL JOIN (SELECT '4111' AS pan) g",
        "SELECT j FROM (cards CROSS JOIN (SELECT 1) g) j",
        "SELECT (SELECT pan) FROM notes FULL JOIN cards USING (id)",
        "SELECT g FROM cards, LATERAL length(pan) g", "WITH c AS (TABLE cards) SELECT id FROM c",
        "SELECT holder FROM card_view", "EXPLAIN SELECT pan FROM cards",
        "CREATE TABLE copied AS SELECT pan FROM cards", "CREATE TABLE alike (LIKE cards)",
        "COPY cards TO STDOUT", "COPY cards (pan) TO STDOUT", "COPY cards FROM STDIN",
        "UPDATE cards SET pan = ''", "UPDATE cards SET holder = pan",
        "UPDATE cards SET holder = 'b' RETURNING pan", "DELETE FROM cards",
        "UPDATE notes SET text = pan FROM cards", "INSERT INTO cards VALUES (2, 'b', '5')",
        "INSERT INTO cards (id, pan) VALUES (2, DEFAULT)",
        "INSERT INTO cards VALUES (2) RETURNING *",
        "INSERT INTO cards VALUES (1) ON CONFLICT (id) DO UPDATE SET holder = cards.pan",
        "INSERT INTO cards VALUES (1) ON CONFLICT (id) DO UPDATE SET pan = ''",
        "INSERT INTO cards VALUES (1) ON CONFLICT (id) DO UPDATE SET holder = excluded.pan",
        "MERGE INTO notes USING cards ON false WHEN NOT MATCHED THEN INSERT VALUES (1, pan)",
        "MERGE INTO cards USING notes ON true WHEN MATCHED THEN UPDATE SET holder = pan",
        "MERGE INTO cards USING notes ON true WHEN MATCHED THEN UPDATE SET pan = text",
        "CREATE TABLE child (id int REFERENCES cards)"]],
    ("clerk", "UPDATE cards SET holder = holder || '!' WHERE id = 1 RETURNING holder", None),
    ("clerk", "INSERT INTO cards VALUES (2, 'bo') ON CONFLICT ON CONSTRAINT cards_pkey "
              "DO UPDATE SET holder = excluded.holder RETURNING id", None),
    ("clerk", "MERGE INTO notes USING cards ON false "
              "WHEN NOT MATCHED THEN INSERT VALUES (cards.id, holder)", None),
    ("clerk", "SELECT has_column_privilege('cards', 'pan', 'select'), "
              "has_column_privilege('clerks', 'cards', 3::int2, 'update'), "
              "has_any_column_privilege('cards', 'insert'), "
              "has_table_privilege('cards', 'select')", None),
    ("owner", "GRANT REFERENCES (id) ON cards TO clerk", None),
    ("clerk", "CREATE TABLE child (id int REFERENCES cards)", None),
    (None, "DROP ROLE clerks", "2BP01"),
    ("owner", "REVOKE UPDATE ON cards FROM clerks; REVOKE SELECT (holder) ON cards FROM clerks; "
              "GRANT TRIGGER ON cards TO clerks; "
              "CREATE OR REPLACE VIEW card_view AS SELECT * FROM cards", None),
    ("clerk", "UPDATE cards SET holder = 'b'", DENIED),
    ("clerk", "SELECT holder FROM cards", DENIED),

    ("owner", """
     CREATE SCHEMA books; CREATE SCHEMA dropped;
     ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerks;
     ALTER DEFAULT PRIVILEGES REVOKE TRUNCATE ON TABLES FROM owner;
     ALTER DEFAULT PRIVILEGES IN SCHEMA books, dropped GRANT INSERT ON TABLES TO clerk;
     ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT USAGE ON SEQUENCES TO clerk;
     ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
     ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO oncall;
     ALTER DEFAULT PRIVILEGES REVOKE USAGE ON SCHEMAS FROM oncall;
     DROP SCHEMA dropped; GRANT USAGE ON SCHEMA books TO clerk;
     CREATE TABLE books.entries (id serial, amount int); CREATE TABLE later (id int);
     CREATE FUNCTION hidden() RETURNS int LANGUAGE sql AS 'SELECT 1'""", None),
    ("clerk", "INSERT INTO books.entries (amount) VALUES (5) RETURNING id", None),
    ("clerk", "TABLE later", None),
    ("clerk", "INSERT INTO later VALUES (1)", DENIED),
    ("clerk", "SELECT hidden()", DENIED),
    ("owner", "TRUNCATE later", DENIED),
    ("clerk", "ALTER DEFAULT PRIVILEGES FOR ROLE owner GRANT ALL ON TABLES TO clerk", DENIED),
    ("owner", "ALTER DEFAULT PRIVILEGES GRANT USAGE ON TABLES TO clerk", "0LP01"),
    ("owner", "ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT USAGE ON SCHEMAS TO clerk", "0LP01"),

    ("clerk", "CREATE SCHEMA own", DENIED),
    ("owner", "GRANT SELECT ON DATABASE bank TO clerk", "0LP01"),
    ("owner", "REVOKE ALL ON DATABASE bank FROM PUBLIC; GRANT CREATE, CONNECT ON DATABASE bank "
              "TO clerks; GRANT CONNECT, TEMP ON DATABASE bank TO oncall", None),
    ("clerk", "CREATE SCHEMA own", None),
    ("clerk", "SELECT has_database_privilege('bank', 'temp'), "
              "has_database_privilege('oncall', 'bank', 'connect')", None),
    ("clerk", "ALTER DATABASE bank CONNECTION LIMIT 1", DENIED),
    ("owner", "ALTER DATABASE bank CONNECTION LIMIT 50", None),
    ("clerk", "ALTER ROLE clerk VALID UNTIL 'infinity'", DENIED),
    ("oncall", "ALTER ROLE oncall CONNECTION LIMIT -1", DENIED),
    (None, "ALTER ROLE clerk CONNECTION LIMIT -2", "22023"),
    (None, "ALTER ROLE clerk VALID UNTIL 'soon'", "22007"),
    (None, "ALTER ROLE clerk VALID UNTIL 'infinity'", None),

    (None, "ALTER ROLE pg_monitor LOGIN", "42939"),
    (None, "DROP ROLE pg_monitor", "2BP01"),
    ("oncall", "SELECT count(state) FROM pg_stat_activity WHERE usename = 'clerk'", None),
    ("oncall", "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'clerk'",
     DENIED),
    (None, "GRANT pg_monitor, pg_signal_backend TO oncall; GRANT ALL ON notes TO pg_monitor", None),
    ("oncall", "SELECT count(state) FROM pg_stat_activity WHERE usename = 'clerk'", None),
    ("oncall", "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'clerk'", None),
    ("oncall", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
               "WHERE datname = 'bank' AND usename IN ('postgres', 'snapshard')", DENIED),
    ("oncall", "INSERT INTO notes VALUES (3) RETURNING id", None),
    ("oncall", "SELECT pan FROM cards", DENIED),
]
CATALOG_QUERY = """
    SELECT attname || ' of ' || attrelid::regclass, unnest(attacl)::text FROM pg_attribute
    WHERE attrelid >= 16384
    UNION ALL SELECT relname, unnest(relacl)::text FROM pg_class WHERE oid >= 16384
    UNION ALL SELECT proname, unnest(proacl)::text FROM pg_proc WHERE proname = 'hidden'
    UNION ALL SELECT concat_ws(' ', defaclrole::regrole, defaclnamespace::regnamespace,
                               defaclobjtype), unnest(defaclacl)::text FROM pg_default_acl"""
CLUSTER_QUERY = """
    SELECT datconnlimit::text, unnest(datacl)::text FROM pg_database WHERE datname = 'bank'
    UNION ALL SELECT rolname, concat(rolconnlimit, ' ', rolvaliduntil) FROM pg_roles
    WHERE oid >= 16384
    UNION ALL SELECT roleid::regrole::text, member::regrole::text FROM pg_auth_members"""


def run_step(connection, statement):
    """Returns the SQLSTATE, or None, and the rows of the last statement."""
    try:
        cursor = connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate, None
    while cursor.nextset():
        pass
    return None, cursor.description and cursor.fetchall()


def create_database(url, creates_roles=True):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(ROLES if creates_roles else "CREATE ROLE owner")
        connection.execute("CREATE DATABASE bank OWNER owner")
    return make_conninfo(url, dbname="bank")


def run_steps(url):
    with contextlib.ExitStack() as stack:
        connections = {
            role: stack.enter_context(psycopg.connect(
                url, autocommit=True, **({"user": role, "password": "password"} if role else {})))
            for role in [None, "owner", "clerk", "oncall"]}
        return [(statement, *run_step(connections[role], statement))
                for role, statement, _ in STEPS]


def read_rows(url, query):
    with psycopg.connect(url) as connection:
        return set(connection.execute(query).fetchall())


@pytest.fixture(scope="module")
def urls(cluster, postgresql_url):
    """Those of Snapshard and PostgreSQL after the steps, whose results are equal."""
    own_url, reference_url = create_database(cluster.get_urls()[0]), create_database(postgresql_url)
    expected_results = run_steps(reference_url)
    assert [result[:2] for result in expected_results] == [step[1:] for step in STEPS]
    assert [pair for pair in zip(run_steps(own_url), expected_results) if pair[0] != pair[1]] == []
    return own_url, reference_url


@pytest.mark.parametrize("query", [CATALOG_QUERY, CLUSTER_QUERY], ids=["database", "cluster"])
def test_the_catalog_is_that_of_postgresql(urls, query):
    assert read_rows(urls[0], query) == read_rows(urls[1], query)


def test_a_backup_keeps_the_privileges(cluster, urls, start_cluster, tmp_path):
    target_url = start_cluster(groups=1, coordinators=1).get_urls()[0]
    create_database(target_url, creates_roles=False)
    for command, url in [("backup", cluster.get_urls()[0]), ("restore", target_url)]:
        options = ["--single-database"] if command == "backup" else []
        run_snapshard(command, "--url", "/bank".join(url.rsplit("/snapshard", 1)), tmp_path,
                      *options)
    restored_url = make_conninfo(target_url, dbname="bank")
    for query in [CATALOG_QUERY, CLUSTER_QUERY]:
        assert read_rows(restored_url, query) == read_rows(urls[0], query)


def test_pg_dump_prints_the_privileges_as_for_postgresql(urls):
    def dump_privileges(url):
        text = subprocess.check_output(
            [PROGRAM_DIRECTORY / "pg_dump", "--schema-only", "--create", url], text=True)
        return sorted(line for line in text.splitlines() if "SCHEMA public" not in line and (
            line.startswith(("GRANT", "REVOKE", "ALTER DEFAULT")) or "CONNECTION LIMIT" in line))

    assert dump_privileges(urls[0]) == dump_privileges(urls[1])


def test_a_column_grant_reveals_no_other_column_and_ends_in_an_open_transaction(cluster):
    administrator = cluster.connect()
    administrator.execute("""
        CREATE TABLE pins (id int PRIMARY KEY, tries int CHECK (tries < 3), pin text);
        INSERT INTO pins VALUES (1, 0, 'hidden');
        GRANT SELECT (id, tries), UPDATE (tries) ON pins TO PUBLIC;
        CREATE ROLE guest""")
    guest = cluster.connect()
    guest.execute("SET ROLE guest")
    with pytest.raises(psycopg.errors.CheckViolation) as error:
        guest.execute("UPDATE pins SET tries = 3")
    assert "hidden" not in str(error.value)
    guest.execute("BEGIN; SELECT 1")
    administrator.execute("ALTER TABLE pins ADD later int; GRANT SELECT (later) ON pins TO guest; "
                          "REVOKE SELECT (tries) ON pins FROM PUBLIC; ")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        guest.execute("SELECT tries FROM pins")
    guest.close()
    administrator.execute("DROP TABLE pins; DROP ROLE guest")


def test_the_stored_features_need_cluster_version_6(tmp_path):
    statements = [
        "GRANT SELECT (id) ON cards TO clerk", "REVOKE CONNECT ON DATABASE snapshard FROM PUBLIC",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk", "GRANT pg_monitor TO clerk",
        "ALTER ROLE clerk CONNECTION LIMIT 1", "ALTER ROLE clerk VALID UNTIL 'infinity'",
        "ALTER DATABASE snapshard CONNECTION LIMIT 1",
        "ALTER ROLE clerk SET snapshard.max_query_memory = '64MB'"]
    old_binary = get_released_binary("85d957d2")
    with reserve_cluster(tmp_path, 1, 1) as cluster:
        cluster.run("up", "--groups", 1, "--coordinators", 1, "--port", cluster.first_port,
                    binary=old_binary)
        cluster.run("down", binary=old_binary)
        cluster.run("up")
        connection = cluster.connect()
        connection.execute("CREATE TABLE cards (id int); CREATE ROLE clerk CONNECTION LIMIT -1; "
                           "GRANT CONNECT ON DATABASE snapshard TO clerk")
        for expected_code in ["0A000", None]:
            for statement in statements:
                assert run_step(connection, statement)[0] == expected_code, statement
            cluster.run("raise-version")
