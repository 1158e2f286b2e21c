"""Runs the interleavings of isolation/*.txt."""

import contextlib
import itertools
import re
import select
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import wait_until
from support.wire import WireConnection, decode_fields, decode_row, encode_query

SETUP = """
DROP TABLE IF EXISTS accounts, entries;
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);
INSERT INTO accounts VALUES (1, 100), (2, 200);
"""
STEP = re.compile(r"(\w)(?:: (.*?)| resumes)(?: -> (.*))?")
BLOCKED_CHECK_SECONDS = 0.2


def read_scenarios(file_name):
    scenarios = []
    for line in (Path(__file__).parent / "isolation" / file_name).read_text().splitlines():
        if line.startswith("["):
            steps = []
            scenarios.append(pytest.param(steps, id=line[1:-1]))
        elif line and not line.startswith("#"):
            steps.append(STEP.fullmatch(line).groups())
    return scenarios


def read_result(connection):
    """Returns the result of the query's last statement, and whether that is an error."""
    rows, result = [], None
    for message_type, body in connection.read_messages():
        if message_type == "E":
            return decode_fields(body)["C"], True
        if message_type == "D":
            rows.append(b" ".join(decode_row(body)).decode())
        elif message_type == "C":
            rows, result = [], ", ".join(rows) or body[:-1].decode()
    return result, False


def wait_until_blocked(connection, observer):
    """The statement has a snapshot or waits to be retried, and then gives no result for a while."""
    process_id = int.from_bytes(connection.cancel_key[:4], "big")
    query = (f"SELECT 1 FROM pg_stat_activity WHERE pid = {process_id} AND state = 'active' "
             "AND (backend_xmin IS NOT NULL OR xact_start IS NULL)")
    wait_until(lambda: "C SELECT 1" in observer.run_query(query))
    assert not select.select([connection.socket], [], [], BLOCKED_CHECK_SECONDS)[0]


def wait_until_youngest(connection):
    """A deadlock fails the highest ID, and a busy coordinator takes its IDs ahead of use."""
    query = ("SELECT FROM pg_stat_activity "
             "WHERE backend_xid::text::bigint > pg_current_xact_id()::text::bigint")
    wait_until(lambda: "C SELECT 0" in connection.run_query(query))


def run_scenario(urls, steps, isolation_level="repeatable read", setup=SETUP):
    with contextlib.ExitStack() as stack:
        connections = {
            name: stack.enter_context(WireConnection(urls[index % len(urls)])).log_in(
                default_transaction_isolation=isolation_level
            )
            for index, name in enumerate(["a", "b", "c", "observer"])
        }
        assert connections["a"].run_query(setup)[-2] == "C INSERT 0 2"
        for name, statement, expected in steps:
            if statement == "BEGIN":
                wait_until_youngest(connections[name])
            if statement:
                connections[name].send(encode_query(statement))
            if expected == "blocks":
                wait_until_blocked(connections[name], connections["observer"])
                continue
            result, is_error = read_result(connections[name])
            assert result == expected if expected else not is_error, (name, statement, result)
        for connection in connections.values():
            connection.run_query("ROLLBACK")


@pytest.mark.parametrize("steps", read_scenarios("anomalies.txt") + read_scenarios("conflicts.txt"))
def test_scenario(cluster, steps):
    run_scenario(cluster.get_urls(), steps)


@pytest.mark.parametrize("steps", read_scenarios("anomalies.txt"))
def test_postgresql_gives_the_expected_results(postgresql_url, steps):
    run_scenario([postgresql_url], steps)


@pytest.mark.parametrize(
    "steps", read_scenarios("read_committed.txt") + read_scenarios("read_committed_differences.txt")
)
def test_read_committed_scenario(cluster, steps):
    run_scenario(cluster.get_urls(), steps, "read committed")


@pytest.mark.parametrize("steps", read_scenarios("read_committed.txt"))
def test_postgresql_gives_the_expected_read_committed_results(postgresql_url, steps):
    run_scenario([postgresql_url], steps, "read committed")


@pytest.mark.parametrize(
    "steps", read_scenarios("serializable.txt") + read_scenarios("serializable_differences.txt")
)
def test_serializable_scenario(cluster, steps):
    run_scenario(cluster.get_urls(), steps, "serializable")


@pytest.mark.parametrize("steps", read_scenarios("serializable.txt"))
def test_postgresql_gives_the_expected_serializable_results(postgresql_url, steps):
    run_scenario([postgresql_url], steps, "serializable")


def test_holder_of_an_updated_row_sees_the_previous_commit_on_another_connection(
    cluster, connection
):
    connection.execute(SETUP)
    expected_balances = itertools.count(100)  # Advanced only by the holder of the row.

    def run_client(client_index):
        with cluster.connect(client_index % 2) as writer, cluster.connect() as reader:
            for _ in range(60):
                writer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                writer.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
                (balance,) = reader.execute("SELECT balance FROM accounts WHERE id = 1").fetchone()
                assert balance == next(expected_balances)
                writer.execute("COMMIT")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_client, range(4)))


def test_the_two_accounts_are_on_different_shards(connection):
    connection.execute(SETUP)
    plans = [connection.execute(f"EXPLAIN SELECT FROM accounts WHERE id = {id}") for id in (1, 2)]
    shards = {re.search(r"on shard (\d+)", str(plan.fetchall()))[1] for plan in plans}
    assert len(shards) == 2
