"""Metrics, readiness and logs."""

import json
import os
import re
import signal
import socket
import urllib.error

import psycopg
import pytest

from support.cluster import REPOSITORY, wait_until
from support.wallet import create_accounts

LOG_RECORD = re.compile(r'time=\S+Z level=(info|warning|error) node=\S+ message=".*"')


def is_ready(cluster, name):
    try:
        return cluster.fetch(name, "/ready") == "ready\n"
    except urllib.error.HTTPError as error:
        assert error.code == 503
        return False


def test_the_dashboard_and_the_alerts_use_exported_metrics(cluster):
    exported_names = set()
    for node in cluster.get_nodes():
        exported_names |= {name.split("{")[0] for name in cluster.get_metrics(node["name"])}
    assert all(name.startswith("snapshard_") for name in exported_names)
    for path in (REPOSITORY / "deploy/monitoring").iterdir():
        used_names = set(re.findall(r"snapshard_\w+", path.read_text()))
        assert used_names and used_names <= exported_names, path


def test_metrics_follow_commits(cluster, connection):
    create_accounts(connection)
    before = cluster.get_metrics("coordinator-0")
    for _ in range(25):
        connection.execute("UPDATE accounts SET balance = balance + 1")
    after = cluster.get_metrics("coordinator-0")
    for name in ("commits_total", "commit_seconds_count", 'commit_seconds_bucket{le="+Inf"}'):
        name = f"snapshard_coordinator_{name}"
        assert 25 <= after[name] - before[name] < 50  # Background work commits too.
    metrics = cluster.get_metrics(cluster.wait_for_primary(0)["name"])
    assert metrics["snapshard_node_is_primary"] == 1
    assert metrics["snapshard_replication_flush_seconds_count"] >= 25
    assert not any(name.startswith("snapshard_coordinator_") for name in metrics)


def test_prometheus_targets_list_every_node(cluster):
    targets = json.loads(cluster.run("targets").stdout)
    assert [(target["labels"]["node"], *target["targets"]) for target in targets] == [
        (node["name"], node["metrics_address"]) for node in cluster.get_nodes()
    ]


def test_the_nodes_view_agrees_with_status(start_cluster):
    cluster = start_cluster(groups=1)
    cluster.kill("coordinator-1")
    rows = cluster.connect().execute(
        "SELECT name, role, group_id, state, address FROM snapshard_nodes").fetchall()
    assert rows == [tuple(node[key] for key in ("name", "role", "group", "state", "address"))
                    for node in cluster.get_nodes()]


@pytest.mark.parametrize("request_bytes, expected_status", [
    (b"GET /ready?probe=1 HTTP/1.0\r\n\r\n", 200),
    (b"HEAD /ready HTTP/1.1\r\n\r\n", 200),
    (b"GET / HTTP/1.1\r\n\r\n", 404),
    (b"DELETE /status HTTP/1.1\r\n\r\n", 405),
    (b"\x00\xff\r\n\r\n", 400),
    (b"GET /" + b"x" * 10_000, 400),
], ids=range(6))
def test_http_requests_get_a_status(cluster, request_bytes, expected_status):
    host, port = cluster.get_node("data-0-0")["metrics_address"].split(":")
    with socket.create_connection((host, port), timeout=30) as client:
        client.sendall(request_bytes)
        assert client.makefile("rb").readline().split()[1] == b"%d" % expected_status


def test_a_coordinator_is_ready_while_it_reaches_the_manager(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.kill("data-0-0", "data-0-1", "data-0-2")
    assert is_ready(cluster, "coordinator-0")
    cluster.kill("manager-0", "manager-1", "manager-2")
    wait_until(lambda: not is_ready(cluster, "coordinator-0"))
    cluster.run("start", "manager-0")
    assert not is_ready(cluster, "manager-0")
    cluster.run("up")
    assert is_ready(cluster, "manager-0") and is_ready(cluster, "coordinator-0")


def test_logs_are_structured_and_hold_no_secret(cluster, connection):
    connection.execute("CREATE TABLE secrets (value text PRIMARY KEY)")
    connection.execute("CREATE ROLE auditor LOGIN PASSWORD 'hidden-password'")
    connection.execute("SELECT pg_sleep(1.1), 'hidden-literal'")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO secrets VALUES ('hidden-row'), ('hidden-row')")
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(password="hidden-attempt")
    assert "pg_sleep" in cluster.read_log("coordinator-0")
    for node in cluster.get_nodes():
        for line in cluster.read_log(node["name"]).splitlines():
            assert LOG_RECORD.fullmatch(line)
            assert "hidden" not in line and connection.info.password not in line


def test_a_crash_leaves_a_stack_trace_in_the_log(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    os.kill(cluster.get_node("data-0-1")["pid"], signal.SIGABRT)
    wait_until(lambda: cluster.get_node("data-0-1")["pid"] is None)
    assert "*** SIGABRT received at time=" in cluster.read_log("data-0-1")
    (cluster.directory / "logs/data-0-1.log").unlink()  # The fixture fails on any crash.


def test_a_full_log_file_is_rotated(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.run("stop", "coordinator-0")
    (cluster.directory / "logs/coordinator-0.log").write_text("x" * (16 << 20))
    cluster.run("start", "coordinator-0")
    assert LOG_RECORD.match(cluster.read_log("coordinator-0"))
    assert (cluster.directory / "logs/coordinator-0.1.log").exists()


def test_a_node_survives_a_failed_log_rotation(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    directory = cluster.directory / "logs"
    cluster.run("stop", "coordinator-0")
    (directory / "coordinator-0.log").write_text("x" * ((16 << 20) - 3000))
    cluster.run("start", "coordinator-0")
    process_id = cluster.get_node("coordinator-0")["pid"]
    old_directory = directory.rename(cluster.directory / "old-logs")
    directory.touch()
    configuration = cluster.config_file.read_text()

    def log_invalid_key(key, log_directory):
        temporary_path = cluster.directory / "invalid.toml"
        temporary_path.write_text(f"{key} = 1\n{configuration}")
        temporary_path.rename(cluster.config_file)
        os.kill(process_id, signal.SIGHUP)
        path = log_directory / "coordinator-0.log"
        return path.read_text() if path.exists() else ""

    try:
        wait_until(lambda: "Not a directory" in log_invalid_key("k" * 4000, old_directory))
        wait_until(lambda: "short_key" in log_invalid_key("short_key", old_directory))
        directory.unlink()
        wait_until(lambda: "later_key" in log_invalid_key("later_key", directory))
    finally:
        cluster.config_file.write_text(configuration)
