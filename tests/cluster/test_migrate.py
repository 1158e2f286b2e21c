"""`snapshard migrate` between PostgreSQL and a cluster."""

import contextlib
import itertools
import tomllib

import psycopg
import pytest

from support.cluster import wait_until
from support.migration import (APPLICATION_PASSWORD, LARGE_TEXT, SCHEMA, Migration, read_tables,
                               run_ledger_load)
from support.postgresql import PASSWORD, run_postgresql_server

# While a test holds the target's advisory lock 1, the migration cannot write `accounts`.
BLOCKING_TRIGGER = """
    CREATE FUNCTION public.wait_for_lock() RETURNS trigger LANGUAGE plpgsql
    SET lock_timeout = 0 AS $$
        BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END $$;
    CREATE TRIGGER wait_for_lock BEFORE INSERT OR UPDATE ON public.accounts
        EXECUTE FUNCTION public.wait_for_lock();
    ALTER TABLE public.accounts ENABLE REPLICA TRIGGER wait_for_lock"""
database_numbers = itertools.count()


@pytest.fixture(scope="module")
def server():
    options = ("-c shared_preload_libraries=pg_stat_statements -c log_statement=ddl "
               "-c deadlock_timeout=50ms")
    with run_postgresql_server(options) as started_server:
        with psycopg.connect(started_server.url) as source:
            source.execute(f"""CREATE ROLE application LOGIN PASSWORD '{APPLICATION_PASSWORD}';
                               ALTER ROLE application SET search_path = public, "Odd ""schema" """)
        yield started_server


@pytest.fixture
def migration(request, tmp_path, server, cluster, connection):
    """Between two new databases, unless the parameter names the target's."""
    name = f"database_{next(database_numbers)}"
    with psycopg.connect(server.url, autocommit=True) as source:
        source.execute(f"CREATE DATABASE {name}")
    connection.execute(f"CREATE DATABASE {name}")
    new_migration = Migration(tmp_path, server, cluster, name, getattr(request, "param", name))
    yield new_migration
    new_migration.close()


def start_streaming(migration, script):
    migration.query_source(script)
    migration.assess()
    command = migration.start("run", "--jobs", 3)
    command.wait_for_output("the copy is complete")
    return command


def has_lock_waiter(connection):
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'advisory'"
    return connection.execute(query).fetchone()[0] > 0


def is_writable(url):
    with psycopg.connect(url) as connection:
        try:
            connection.execute("DELETE FROM currencies WHERE false")
        except psycopg.errors.ReadOnlySqlTransaction:
            return False
    return True


def restart_source(server):
    server.crash()
    server.start()


def restart_target(cluster):
    """Leaves the second coordinator, whose session holds the test's advisory lock."""
    cluster.kill("coordinator-0", cluster.wait_for_primary(0)["name"])
    cluster.run("up")


def interrupt_copy(migration, server, cluster, load):
    lock_holder = cluster.connect(1)
    lock_holder.execute("SELECT pg_advisory_lock(1)")
    with psycopg.connect(migration.source_url) as writer:
        writer.execute("SELECT pg_current_xact_id()")
        command = migration.start("run")
        command.wait_for_output("creating the slot")
        command.kill()
    command = migration.start("run", "--jobs", 1)
    command.wait_for(lambda: has_lock_waiter(lock_holder))
    load.wait_for_commits()
    command.kill()
    command = migration.start("run", "--jobs", 3)
    command.wait_for_output("copying: ")
    assert "already copied: 0" not in command.read_output()
    restart_target(cluster)
    load.wait_for_commits()
    restart_source(server)
    load.wait_for_commits()
    lock_holder.close()
    command.wait_for_output("the copy is complete")
    return command


@pytest.mark.xdist_group("migration_under_faults")
def test_a_ledger_moves_in_and_back_while_each_step_is_interrupted(tmp_path, server, start_cluster):
    cluster = start_cluster()
    with contextlib.closing(Migration(tmp_path, server, cluster)) as migration:
        target_url = migration.target_urls[1]
        migration.query_source(SCHEMA + "; GRANT SELECT ON checked TO pg_read_all_data")
        assert "unsupported: GRANT SELECT ON" in migration.assess(check=False).stdout
        migration.add_replacement(BLOCKING_TRIGGER)
        migration.query_source("""REVOKE ALL ON DATABASE postgres FROM PUBLIC;
                                  GRANT CONNECT ON DATABASE postgres TO application""")
        migration.run("assess")
        with run_ledger_load(migration.source_url, migration.target_urls) as load:
            command = interrupt_copy(migration, server, cluster, load)
            load.wait_for_snapshots()
            assert not is_writable(target_url)

            for interrupt in (command.kill, lambda: restart_source(server),
                              lambda: restart_target(cluster)):
                load.wait_for_commits()
                interrupt()
                command = migration.start("run") if command.process.poll() else command
                command.wait_for_output("streaming: lag", len(command.read_output()))
                load.wait_for_snapshots()
            load.wait_for_commits()
            offset = len(command.read_output())
            verification = migration.start("verify")
            command.wait_for_output("another command has the stream", offset)
            verification.kill()
            assert "tables are equal" in migration.run("verify").stdout

            load.wait_for_commits()
            interrupt_cutover(migration, server, cluster, load)
            command.wait_for_exit()
            assert not is_writable(migration.source_url)
            load.wait_for_commits()
            restart_source(server)
            restart_target(cluster)
            load.wait_for_commits()
            interrupt_move_back(migration, cluster)
            assert not is_writable(target_url)
            load.wait_for_commits()
        migration.run("cleanup")
        with psycopg.connect(migration.source_url) as source:
            load.check_transfers(source)
        assert migration.query_source(
            "SELECT slot_name::text FROM pg_replication_slots WHERE database = 'postgres' "
            "UNION ALL SELECT tgname FROM pg_trigger WHERE tgname LIKE 'snapshard%' "
            "UNION ALL SELECT relname FROM pg_class WHERE relreplident = 'f'") == []
        assert cluster.connect().execute("TABLE pg_replication_slots").fetchall() == []
        assert cluster.connect().execute(
            "SELECT has_database_privilege('application', 'snapshard', 'temporary')"
        ).fetchone() == (False,)
        logs = [cluster.read_log(node["name"]) for node in cluster.get_nodes()]
        outputs = [command.read_output() for command in migration.commands]
        for text in [migration.plan_file.read_text(), *logs, *outputs]:
            assert not any(secret in text for secret in (f":{PASSWORD}", APPLICATION_PASSWORD,
                                                         "SCRAM-SHA-256$", "password="))
        assert "password=" not in server.read_log()


def interrupt_cutover(migration, server, cluster, load):
    """Stops it after it has fenced the source, and before it has drained the stream."""
    for interruption in ("command", "source"):
        lock_holder = cluster.connect(1)
        with psycopg.connect(migration.source_url) as writer:
            writer.execute("INSERT INTO accounts SELECT max(id) + 1, 0 FROM accounts")
            command = migration.start("cutover", "--timeout", 120)
            command.wait_for_output("pausing writes")
            lock_holder.execute("SELECT pg_advisory_lock(1)")
        command.wait_for(lambda: has_lock_waiter(lock_holder))
        assert not is_writable(migration.source_url) and not is_writable(migration.target_urls[1])
        command.kill() if interruption == "command" else restart_source(server)
        lock_holder.close()
        load.wait_for_commits()
    command.wait_for_exit()
    assert "the target accepts writes" in migration.run("cutover").stderr


def interrupt_move_back(migration, cluster):
    with contextlib.closing(cluster.connect(1, autocommit=False)) as writer:
        writer.execute("INSERT INTO checked VALUES (200, 0)")
        command = migration.start("cutover", "--back", "--timeout", 120)
        command.wait_for_output("pausing writes")
        observer = cluster.connect(1)
        query = "SELECT phase FROM snapshard_migration.state"
        command.wait_for(lambda: observer.execute(query).fetchone() == ("moving back",))
        command.kill()
        writer.commit()
    migration.run("cutover", "--back", "--timeout", 120)
    assert migration.query_source("SELECT amount FROM checked WHERE id = 200") == [(0,)]


@pytest.mark.parametrize("migration", ["snapshard"], indirect=True)
def test_both_sides_are_equal_after_the_cutover_and_no_change_returns(migration):
    command = start_streaming(migration, SCHEMA)
    with run_ledger_load(migration.source_url, migration.target_urls) as load:
        load.wait_for_snapshots()
        load.wait_for_commits(300)
        migration.run("cutover", "--timeout", 60)
        load.wait_for_commits(300)
    command.wait_for_exit()
    assert "all 11 tables are equal" in migration.run("verify").stdout
    with (psycopg.connect(migration.source_url) as source,
          psycopg.connect(migration.target_urls[0]) as target):
        assert read_tables(source) == read_tables(target)
        load.check_transfers(target)
        assert target.execute("SHOW transaction_isolation").fetchone() == ("read committed",)
        for statement, sqlstate in [("INSERT INTO documents (id, number) VALUES (99, 1)", "428C9"),
                                    ("INSERT INTO checked VALUES (99, -1)", "23514")]:
            target.rollback()
            with pytest.raises(psycopg.Error) as error:
                target.execute(statement)
            assert error.value.sqlstate == sqlstate
    migration.run("cleanup")
    assert not is_writable(migration.source_url) and is_writable(migration.target_urls[0])
    assert "no migration" in migration.run("verify", check=False).stderr
    assert "must be empty" in migration.run("run", check=False).stderr


def test_a_large_transaction_becomes_visible_at_once(migration):
    start_streaming(migration, """
        CREATE TABLE numbers (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE, note text);
        INSERT INTO numbers SELECT n, n FROM generate_series(1, 400) n""")
    migration.query_source("UPDATE numbers SET rank = 401 - rank, note = repeat('x', 100000);"
                           "INSERT INTO numbers VALUES (0, 0, 'y')")
    with psycopg.connect(migration.target_urls[0], autocommit=True) as target:
        counts = set()
        wait_until(
            lambda: counts.add(target.execute("SELECT count(note) FROM numbers").fetchone()[0])
            or 401 in counts)
        assert counts <= {0, 401}
    migration.run("verify")
    migration.run("cleanup")


@pytest.mark.parametrize("first_write, second_write", [
    ("UPDATE users SET name = 'b'", "UPDATE users SET name = 'c'"),
    # The second batch fails at first, because the first one has not released the name.
    ("DELETE FROM users", "INSERT INTO users VALUES (2, 'a')"),
    # The second batch takes the name first, and must release it.
    ("UPDATE users SET name = 'b'", "DELETE FROM users; INSERT INTO users VALUES (2, 'b')"),
])
def test_a_batch_runs_beside_its_predecessor_and_commits_after_it(migration, first_write,
                                                                  second_write):
    command = start_streaming(migration, """
        CREATE TABLE accounts (id int PRIMARY KEY);
        CREATE TABLE notes (id int PRIMARY KEY);
        CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE);
        INSERT INTO users VALUES (1, 'a')""")
    with psycopg.connect(migration.target_urls[0], autocommit=True) as target:
        target.execute(BLOCKING_TRIGGER + """;
            CREATE SEQUENCE note_count;
            CREATE FUNCTION count_note() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN PERFORM nextval('public.note_count'); RETURN NULL; END $$;
            CREATE TRIGGER count_note AFTER INSERT ON notes EXECUTE FUNCTION count_note();
            ALTER TABLE notes ENABLE REPLICA TRIGGER count_note""")
        target.execute("SELECT pg_advisory_lock(1)")
        migration.query_source(f"INSERT INTO accounts VALUES (1); {first_write}")
        command.wait_for(lambda: has_lock_waiter(target))
        migration.query_source(f"INSERT INTO notes VALUES (1); {second_write}")
        command.wait_for(lambda: target.execute("SELECT is_called FROM note_count").fetchone()[0])
        assert target.execute("TABLE notes").fetchall() == []
        target.execute("SELECT pg_advisory_unlock(1)")
        command.wait_for(lambda: target.execute("TABLE notes").fetchall())
        assert target.execute("TABLE users").fetchall() == migration.query_source("TABLE users")
    migration.run("cleanup")


def test_keys_and_values_of_special_types_arrive_unchanged(migration):
    start_streaming(migration, f"""
        CREATE EXTENSION citext;
        CREATE DOMAIN document AS text NOT NULL;
        CREATE TABLE names (name citext, amount numeric, body document, flags bit(3), code char(4),
                            day date, ratio real, details json, PRIMARY KEY (name, amount));
        CREATE TABLE large_keys (name text PRIMARY KEY, version int);
        ALTER TABLE large_keys ALTER name SET STORAGE EXTERNAL;
        CREATE TABLE derived (n int, twice int GENERATED ALWAYS AS (2 * n) STORED PRIMARY KEY);
        CREATE TABLE aliases (id int PRIMARY KEY, alias text NOT NULL UNIQUE, note text);
        ALTER TABLE aliases REPLICA IDENTITY USING INDEX aliases_alias_key;
        INSERT INTO names VALUES ('Ann', 1.0, {LARGE_TEXT}, '101', 'a', 'infinity', 'NaN', '{{ }}');
        INSERT INTO large_keys VALUES (left({LARGE_TEXT}, 2500), 1);
        ALTER TABLE large_keys ALTER name SET STORAGE EXTENDED;
        INSERT INTO derived VALUES (1), (2);
        INSERT INTO aliases VALUES (1, 'a'), (2, 'b')""")
    for script in ("UPDATE names SET ratio = '-0', day = '0044-03-15 BC';"
                   "UPDATE large_keys SET version = 2; UPDATE aliases SET id = id + 2",
                   "UPDATE names SET name = 'ANN', amount = 1.00; UPDATE derived SET n = n + 2;"
                   "UPDATE aliases SET alias = alias || 'x'; DELETE FROM large_keys"):
        migration.query_source(script)
        migration.run("verify")
    migration.run("cleanup")


def test_verify_and_the_stream_report_a_difference(migration):
    command = start_streaming(migration, "CREATE TABLE notes (id int PRIMARY KEY, note text);"
                                         "INSERT INTO notes VALUES (1, 'a'), (2, 'b')")
    with psycopg.connect(migration.target_urls[0], autocommit=True) as target:
        target.execute("SET session_replication_role = replica")
        for statement, expected_text in [("UPDATE notes SET note = NULL WHERE id = 1",
                                          "2 with other values"),
                                         ("DELETE FROM notes WHERE id = 2", "the target has 1")]:
            target.execute(statement)
            result = migration.run("verify", check=False)
            assert result.returncode == 1 and "table public.notes differs" in result.stdout
            assert expected_text in result.stdout
    migration.query_source("UPDATE notes SET note = 'c'")
    assert "table public.notes: the target differs from the source" in command.wait_for_exit(1)
    migration.run("cleanup")


@pytest.mark.parametrize("statement, expected_text", [
    ("ALTER TABLE notes ALTER id TYPE int USING id + 1", "ALTER TABLE public.notes"),
    ("DROP TABLE notes", "DROP TABLE public.notes"),
])
def test_ddl_on_the_source_stops_the_stream_and_the_cutover(migration, statement, expected_text):
    command = start_streaming(
        migration, "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)")
    migration.query_source("""
        CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY); ALTER TABLE scratch ADD note text;
        DROP TABLE scratch; ANALYZE notes; INSERT INTO notes VALUES (5)""")
    migration.run("verify")
    migration.query_source(f"SET session_replication_role = replica; {statement}")
    for output in (command.wait_for_exit(1), migration.run("cutover", check=False).stderr):
        assert f"the source has run DDL, which the stream cannot apply: {expected_text}" in output
    migration.run("cleanup")
    assert migration.query_source("SELECT 1 FROM pg_replication_slots WHERE database = "
                                  "current_database()") == []


def test_a_cutover_that_times_out_leaves_the_source_writable(migration):
    start_streaming(migration, "CREATE TABLE currencies (id int PRIMARY KEY);"
                               "CREATE TABLE notes (id int PRIMARY KEY)")
    with psycopg.connect(migration.source_url) as writer:
        writer.execute("INSERT INTO notes VALUES (1)")
        result = migration.run("cutover", "--timeout", 1, check=False)
        assert result.returncode == 1 and "--timeout" in result.stderr
        assert is_writable(migration.source_url) and not is_writable(migration.target_urls[0])
    migration.run("cutover", "--timeout", 60)
    migration.run("verify")
    assert "no stream back" in migration.run("cutover", "--back", check=False).stderr
    migration.run("cleanup")


def test_assess_lists_problems_and_proposes_distributions(migration):
    migration.query_source("""
        CREATE EXTENSION pg_stat_statements;
        CREATE TABLE currencies (code text PRIMARY KEY);
        CREATE TABLE accounts (id serial PRIMARY KEY, balance int,
            currency text NOT NULL REFERENCES currencies);
        CREATE TABLE entries (id serial PRIMARY KEY, account_id int NOT NULL REFERENCES accounts);
        CREATE INDEX ON entries (account_id);
        CREATE TABLE sessions (id serial PRIMARY KEY, token text NOT NULL UNIQUE);
        CREATE TABLE periods (id int PRIMARY KEY, period int4range);
        CREATE UNLOGGED TABLE cache (note text);
        INSERT INTO currencies VALUES ('EUR');
        INSERT INTO accounts SELECT generate_series(1, 2000), 0, 'EUR';
        INSERT INTO periods VALUES (1, '[1,5)');
        ANALYZE;
        SELECT * FROM sessions WHERE token = 'a';
        UPDATE accounts SET balance = balance + 1 WHERE id = 1""")
    migration.query_source("""DO $$ BEGIN EXECUTE format(
        'ALTER DATABASE %I SET default_transaction_isolation = serializable',
            current_database()); END $$""")
    result = migration.assess(check=False)
    assert result.returncode == 1
    for expected_text in ("table public.cache is unlogged",
                          "unsupported: CREATE TABLE public.periods",
                          "no stream back", "public.accounts.balance"):
        assert expected_text in result.stdout
    plan = tomllib.loads(migration.plan_file.read_text())
    assert {table["name"]: table["distribute_by"] for table in plan["tables"]} == {
        "public.currencies": "REPLICATION", "public.accounts": "HASH (id)",
        "public.entries": "HASH (account_id)",
        "public.sessions": "HASH (token)", "public.periods": "HASH (id)"}
    assert plan["unsupported"][0]["statement"].startswith("CREATE TABLE public.periods")
    assert "the plan has no replacement" in migration.run("run", check=False).stderr

    migration.query_source("ALTER TABLE cache SET LOGGED")
    for entry in plan["unsupported"]:
        migration.add_replacement(entry["statement"].replace("int4range", "text"))
    plan_text = migration.plan_file.read_text()
    migration.plan_file.write_text(plan_text.replace("HASH (token)", "HASH (id)"))
    migration.run("assess")
    migration.start("run").wait_for_output("the copy is complete")
    migration.query_source("UPDATE periods SET period = '[2,6)'")
    migration.run("verify")
    with psycopg.connect(migration.target_urls[0]) as target:
        distributions = str(target.execute("TABLE snapshard_distribution").fetchall())
        assert "account_id" in distributions and "token" not in distributions
        assert target.execute("SHOW transaction_isolation").fetchone() == ("serializable",)
    migration.run("cleanup")


def test_invalid_arguments_are_refused_without_showing_a_password(migration, server):
    for source, target, expected_text in [
        (server.url, migration.target_urls[0], "has a password"),
        (f"host=127.0.0.1 password={PASSWORD}", migration.target_urls[0], "has a password"),
        (f"postgresql://postgres:{PASSWORD}@[", migration.target_urls[0], "is invalid"),
        (migration.source_url, migration.source_url, "not a Snapshard cluster"),
        (migration.source_url + "&options=-crole%3Dapplication", migration.target_urls[0],
         "must be a superuser"),
    ]:
        result = migration.run("assess", "--source", source, "--target", target, check=False)
        assert expected_text in result.stderr and PASSWORD not in result.stderr
        assert not migration.plan_file.exists()
    migration.assess()
    migration.plan_file.write_text("sorce = 1\n" + migration.plan_file.read_text())
    assert "line 1: unknown key sorce" in migration.run("run", check=False).stderr
