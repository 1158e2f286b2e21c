"""The limits that a role cannot lift."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support import wire
from support.cluster import wait_until

WAITING_QUERY = "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query LIKE '<waiting%'"


def create_role(cluster, name, setting):
    """Returns a function that connects as the new role."""
    cluster.connect().execute(
        f"CREATE USER {name} PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO {name}; "
        f"ALTER ROLE {name} SET snapshard.{setting}")
    return lambda **parameters: cluster.connect(user=name, password="p", **parameters)


def test_a_role_cannot_change_its_limit(cluster):
    connect = create_role(cluster, "finance", "max_query_memory = '64MB'")
    connection = connect()
    for statement in [
            "SET snapshard.max_query_memory = 0", 'SET LOCAL "Snapshard"."MAX_QUERY_MEMORY" = 0',
            "SELECT set_config('snapshard.max_query_memory', '0', false)",
            "ALTER ROLE finance RESET snapshard.max_query_memory",
            "ALTER ROLE finance IN DATABASE snapshard SET snapshard.max_query_memory = 0",
            "CREATE FUNCTION lift() RETURNS text SET snapshard.max_query_memory = 0 LANGUAGE sql "
            "AS $$ SELECT current_setting('snapshard.max_query_memory') $$; SELECT lift()"]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(statement)
    with pytest.raises(psycopg.OperationalError, match="cannot be set at start-up"):
        connect(options="-c snapshard.max_query_memory=0")
    for statement in ["ALTER ROLE finance RESET ALL", "RESET snapshard.max_query_memory",
                      "DISCARD ALL"]:
        connection.execute(statement)
        for session in [connection, connect()]:
            assert session.execute("SHOW snapshard.max_query_memory").fetchone() == ("64MB",)


def test_a_statement_ends_at_the_time_limit(cluster):
    connection = create_role(cluster, "slow", "max_statement_time = '200ms'")(
        options="-c statement_timeout=0")
    for prefix in ["", "SET statement_timeout = '1h';", "RESET ALL;"]:
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(f"{prefix} SELECT pg_sleep(3600)")


def test_a_sort_spills_at_the_memory_limit(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    text = cluster.config_file.read_text()
    cluster.config_file.write_text(text.replace("spill_limit_mb = 0", "spill_limit_mb = 1"))
    cluster.run("stop", "coordinator-0")
    cluster.run("up")
    query = "SET work_mem = '1GB'; SELECT md5(n::text) FROM generate_series(1, 300000) n ORDER BY 1"
    cluster.connect().execute(query)
    with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
        create_role(cluster, "large", "max_query_memory = '64MB'")().execute(query)


def test_transactions_beyond_the_limit_wait_in_order(cluster, connection):
    connect = create_role(cluster, "reports", "max_concurrent_transactions = 2")
    first, second, canceled, third, fourth = (connect() for _ in range(5))
    first.execute("BEGIN")
    second.execute("BEGIN")

    def wait_for_queue(*sessions):
        expected_rows = {(session.info.backend_pid,) for session in sessions}
        wait_until(lambda: set(connection.execute(WAITING_QUERY)) == expected_rows)

    with ThreadPoolExecutor() as executor:
        canceled_result = executor.submit(canceled.execute, "SELECT %s", [1])
        wait_for_queue(canceled)
        executor.submit(third.execute, "BEGIN")
        wait_for_queue(canceled, third)
        fourth_result = executor.submit(fourth.execute, "SELECT %s", [4])
        wait_for_queue(canceled, third, fourth)
        canceled.cancel()
        assert isinstance(canceled_result.exception(), psycopg.errors.QueryCanceled)
        first.execute("COMMIT")
        wait_for_queue(fourth)
        second.close()
        assert fourth_result.result().fetchone() == (4,)
    assert canceled.execute("SELECT 1").fetchone() == (1,)
    assert third.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS


@pytest.fixture(scope="module")
def analyst(cluster):
    connection = create_role(cluster, "analyst", "max_query_memory = '64MB'")()
    connection.execute("""
        CREATE TABLE items (id int PRIMARY KEY, note text);
        INSERT INTO items SELECT n, md5(n::text) FROM generate_series(1, 4000) n;
        PREPARE echo(text) AS SELECT length($1);
        CREATE FUNCTION grow(size int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE parts text[];
        BEGIN
          PERFORM FROM items WHERE id = 1 FOR UPDATE;
          FOR n IN 1..size LOOP parts := parts || (SELECT repeat('x', 1000000) || n); END LOOP;
          RETURN cardinality(parts);
        END $$""")
    return connection


@pytest.mark.parametrize("statement", [
    "SELECT cardinality(array_agg(repeat(note, 2000))) FROM items",
    "SELECT count(*) FROM items WHERE id = 1 AND length(repeat(note, 2000000) || note) > 0",
    "CREATE TABLE copied AS SELECT string_agg(repeat(note, 2000), '') FROM items",
    "SELECT grow(200)",
    "EXECUTE echo(repeat('x', 100000000) || random())"],
    ids=["coordinator", "data_node", "ddl", "function", "argument"])
def test_memory_that_cannot_spill_is_limited(analyst, statement):
    with pytest.raises(psycopg.errors.OutOfMemory, match="max_query_memory"):
        analyst.execute(statement)


def test_open_cursors_share_the_memory_limit(analyst):
    query = """SELECT length(notes || n) FROM generate_series(1, 5000) n,
               (SELECT string_agg(repeat(note, 64), '') AS notes FROM items) g"""
    with pytest.raises(psycopg.errors.OutOfMemory), analyst.transaction():
        for index in range(16):
            analyst.execute(f"DECLARE c{index} CURSOR FOR {query}; FETCH 1 FROM c{index}")
    assert index > 0


def test_freed_memory_does_not_count_toward_the_limit(analyst):
    query = "SELECT repeat(note, 700) AS text FROM items ORDER BY 1"
    with analyst.transaction():
        analyst.execute(f"CREATE TABLE sorted AS {query}")
        assert analyst.execute(query).rowcount == 4000
        analyst.execute(f"DECLARE remaining CURSOR FOR {query}; FETCH 1 FROM remaining")
        for _ in range(20):
            analyst.execute("SELECT string_agg(repeat(note, 64), '') FROM items")
        assert analyst.execute("FETCH ALL FROM remaining").rowcount == 3999


@pytest.mark.parametrize("name, message", [
    ("describer", wire.encode_describe("S", "one")), ("closer", wire.encode_close("S", "other"))],
    ids=["describe", "close"])
def test_a_transaction_waits_whatever_message_begins_it(cluster, connection, name, message):
    holder = create_role(cluster, name, "max_concurrent_transactions = 1")()
    url = psycopg.conninfo.make_conninfo(cluster.get_urls()[0], user=name, password="p")
    with wire.WireConnection(url).log_in() as waiter:
        waiter.run_query("PREPARE one AS SELECT 1")
        holder.execute("BEGIN")
        waiter.send(message, wire.encode_statement("SELECT 7"), wire.encode_message("S"))
        wait_until(lambda: connection.execute(WAITING_QUERY).fetchall())
        holder.execute("COMMIT")
        assert "E" not in dict(waiter.read_messages())


def test_the_holder_of_an_advisory_lock_does_not_wait_behind_its_waiter(cluster, connection):
    connect = create_role(cluster, "migrator", "max_concurrent_transactions = 1")
    holder, waiter = connect(options="-c statement_timeout=30s"), connect()
    holder.execute("SELECT pg_advisory_lock(1)")
    waiter.pgconn.send_query(b"SELECT pg_advisory_lock(1)")
    query = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND state = 'active'"
    wait_until(lambda: connection.execute(query, [waiter.info.backend_pid]).fetchall())
    holder.execute("SELECT pg_advisory_unlock(1)")
    assert waiter.pgconn.get_result().status == psycopg.pq.ExecStatus.TUPLES_OK
