"""Table locks and advisory locks across coordinators."""

import os
import signal

import psycopg
import pytest

from support.cluster import pause_processes
from test_isolation import read_scenarios, run_scenario

SCENARIOS = read_scenarios("global_locks.txt")


@pytest.mark.parametrize("steps", SCENARIOS + read_scenarios("global_lock_differences.txt"))
def test_scenario(cluster, steps):
    run_scenario(cluster.get_urls(), steps)


@pytest.mark.parametrize("steps", SCENARIOS)
def test_postgresql_gives_the_expected_results(postgresql_url, steps):
    run_scenario([postgresql_url], steps)


def test_the_locks_of_a_silent_coordinator_end_with_its_connections(start_cluster):
    cluster = start_cluster(groups=1, coordinators=2)
    session_holder, table_holder, writer = (cluster.connect(0) for _ in range(3))
    other = cluster.connect(1)
    other.execute("CREATE TABLE locked (id int); CREATE TABLE written (id int)")
    session_holder.execute("SELECT pg_advisory_lock(1)")
    table_holder.execute("BEGIN; LOCK locked")
    writer.execute("BEGIN; INSERT INTO written VALUES (1)")
    pid = cluster.get_nodes(role="coordinator")[0]["pid"]
    pause_processes([pid])
    other.execute("BEGIN; LOCK written IN SHARE MODE; SELECT pg_advisory_lock(1)")
    other.execute("INSERT INTO locked VALUES (1)")
    os.kill(pid, signal.SIGCONT)

    for connection in (table_holder, writer):
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    with pytest.raises(psycopg.OperationalError):
        session_holder.execute("INSERT INTO locked VALUES (2)")
    with pytest.raises(psycopg.errors.LockNotAvailable):
        writer.execute("SET lock_timeout = 20; INSERT INTO written VALUES (1)")
    other.execute("COMMIT")
    assert other.execute("TABLE locked UNION ALL TABLE written").fetchall() == [(1,)]
