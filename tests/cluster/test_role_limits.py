"""The limits that a role cannot lift."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

WAITING_QUERY = "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query LIKE '<waiting%'"


def create_role(cluster, name, setting):
    """Returns a function that connects as the new role."""
    cluster.connect().execute(
        f"CREATE USER {name} PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO {name}; "
        f"ALTER ROLE {name} SET snapshard.{setting}")
    return lambda **parameters: cluster.connect(user=name, password="p", **parameters)


def test_a_role_cannot_change_its_limit(cluster):
    connect = create_role(cluster, "finance", "max_work_mem = '1MB'")
    connection = connect()
    for statement in [
            "SET snapshard.max_work_mem = 0", 'SET LOCAL "Snapshard"."MAX_WORK_MEM" = 0',
            "SELECT set_config('snapshard.max_work_mem', '0', false)",
            "ALTER ROLE finance RESET snapshard.max_work_mem",
            "ALTER ROLE finance IN DATABASE snapshard SET snapshard.max_work_mem = 0",
            "CREATE FUNCTION lift() RETURNS text SET snapshard.max_work_mem = 0 LANGUAGE sql "
            "AS $$ SELECT current_setting('snapshard.max_work_mem') $$; SELECT lift()"]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(statement)
    with pytest.raises(psycopg.OperationalError, match="cannot be set at start-up"):
        connect(options="-c snapshard.max_work_mem=0")
    for statement in ["ALTER ROLE finance RESET ALL", "RESET snapshard.max_work_mem",
                      "DISCARD ALL"]:
        connection.execute(statement)
        for session in [connection, connect()]:
            assert session.execute("SHOW snapshard.max_work_mem").fetchone() == ("1MB",)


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
    query = "SET work_mem = '1GB'; SELECT md5(n::text) FROM generate_series(1, 80000) n ORDER BY 1"
    cluster.connect().execute(query)
    with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
        create_role(cluster, "large", "max_work_mem = '256kB'")().execute(query)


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
