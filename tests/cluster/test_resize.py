"""Adds and removes data groups of a running cluster."""

import contextlib
import http.server
import re
import subprocess
import threading
from pathlib import Path

import psycopg
import pytest

from support.cluster import BINARY, reserve_cluster, wait_until
from support.cluster_archive import extract_archive, run_archived_cluster
from support.wallet import read_totals, run_transfers

SCHEMA = """
    CREATE TABLE regions (id int PRIMARY KEY, name text UNIQUE) DISTRIBUTE BY REPLICATION;
    CREATE TABLE events (owner int, region int REFERENCES regions, code text UNIQUE, amount int)
        DISTRIBUTE BY HASH (owner);
    CREATE INDEX ON events (amount);
    INSERT INTO regions SELECT n, 'region' || n FROM generate_series(0, 9) n;
    INSERT INTO events SELECT n, n % 10, 'code' || n, n FROM generate_series(1, 3000) n;
"""
EVENT_TOTALS = "SELECT count(*), sum(amount) FROM events JOIN regions ON region = regions.id"
EXPECTED_TOTALS = (3000, 3000 * 3001 // 2)


@pytest.fixture
def cluster(tmp_path):
    """Has two groups, and the ports for four."""
    with reserve_cluster(tmp_path / "cluster", groups=4) as cluster:
        cluster.run("up", "--groups", 2, "--event-loops", 2, "--port", cluster.first_port)
        cluster.connect().execute(SCHEMA)
        yield cluster


@contextlib.contextmanager
def run_in_background(cluster, command, *arguments):
    with subprocess.Popen(
        [BINARY, "cluster", command, "--dir", cluster.directory, *map(str, arguments)],
        stdout=subprocess.DEVNULL,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_progress(cluster, text):
    wait_until(lambda: text in cluster.run("resize").stdout)


def wait_for_copied_rows(cluster):
    wait_for_progress(cluster, "copied")
    wait_until(lambda: "copied 0 " not in cluster.run("resize").stdout)


def check_groups(cluster, group_count):
    connection = cluster.connect()
    assert connection.execute(EVENT_TOTALS).fetchone() == EXPECTED_TOTALS
    rows = connection.execute("SELECT * FROM snapshard_shard_rows").fetchall()
    row_counts = [count for table, _, count in rows if table.endswith("events")]
    assert row_counts == pytest.approx([3000 / group_count] * group_count, rel=0.2)
    assert len(cluster.get_nodes(role="data")) == 3 * group_count
    cluster.run("verify")


def test_grows_and_shrinks_under_load(cluster):
    connection = cluster.connect()
    with run_transfers(cluster) as load:
        for command, count, group_count in [("add", 2, 4), ("remove", 3, 1), ("add", 1, 2)]:
            cluster.run(f"{command}-group", "--count", count)
            connection.execute("UPDATE events SET owner = owner + 1 WHERE amount % 3 = 0")
            connection.execute("UPDATE regions SET name = name || '+'")
            load.wait_for_commits()
            check_groups(cluster, group_count)
    totals = read_totals(connection)
    cluster.run("down")
    cluster.run("up")
    assert read_totals(cluster.connect()) == totals


def test_a_report_outlives_the_switch_and_a_writer_does_not(cluster):
    report = cluster.connect(autocommit=False)
    writer = cluster.connect(autocommit=False)
    report.execute("SELECT FROM regions")
    writer.execute("UPDATE events SET amount = 0 WHERE owner = 1")
    with run_in_background(cluster, "remove-group") as process:
        wait_for_progress(cluster, "waits for the transactions that began before the switch")
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.commit()
        cluster.connect().execute("UPDATE events SET amount = 3001 - amount")
        assert report.execute(EVENT_TOTALS + " WHERE amount = owner").fetchone() == EXPECTED_TOTALS
        assert "still copying" in cluster.run("cancel-resize", check=False).stderr
        report.commit()
        assert process.wait(60) == 0
    check_groups(cluster, 1)


@pytest.mark.parametrize("command", ["add-group", "remove-group"])
def test_cancels_a_copy(cluster, command):
    cluster.connect().execute("CREATE TABLE filler AS SELECT generate_series(1, 100000) AS id")
    with run_in_background(cluster, command, "--max-rows-per-second", 3000) as process:
        wait_for_copied_rows(cluster)
        assert "in progress" in cluster.run("add-group", check=False).stderr
        cluster.run("cancel-resize")
        assert process.wait(60) == 1
    check_groups(cluster, 2)


def test_resumes_after_every_party_has_crashed(cluster):
    connection = cluster.connect()
    connection.execute("CREATE TABLE filler AS SELECT generate_series(1, 200000) AS id")
    with run_transfers(cluster) as load:
        with run_in_background(cluster, "add-group", "--max-rows-per-second", 1000):
            wait_for_copied_rows(cluster)
        cluster.kill(*(cluster.wait_for_primary(group)["name"] for group in [None, 0, 1, 2]))
        cluster.run("up")
        cluster.run("resize", "--groups", 3, "--max-rows-per-second", 1000000)
        load.wait_for_commits()
    assert connection.execute("SELECT count(*) FROM filler").fetchone() == (200000,)
    check_groups(cluster, 3)


@contextlib.contextmanager
def serve_metrics(node, text):
    """Serves `text` at the metrics address of a stopped node."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", len(text))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(text.encode())

    Handler.protocol_version = "HTTP/1.1"
    host, port = node["metrics_address"].split(":")
    with http.server.HTTPServer((host, int(port)), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_a_group_without_disk_space_gets_no_buckets(cluster):
    cluster.wait_until_recovered()
    node = cluster.get_nodes(role="data")[1]
    metrics = cluster.fetch(node["name"], "/metrics")
    cluster.kill(node["name"])
    with serve_metrics(node, re.sub(r"(?m)^(\w+_table_file_bytes) .*", r"\1 1e+18", metrics)):
        assert "of free disk space" in cluster.run("add-group", check=False).stderr
    cluster.run("up")
    cluster.wait_until_recovered()
    assert "on 6 replicas" in cluster.run("verify").stdout
    cluster.run("resize", "--groups", 3)
    check_groups(cluster, 3)


def test_refuses_invalid_changes(cluster):
    for arguments, message in [
        (["remove-group", "--count", 2], "one must remain"),
        (["resize", "--groups", 3], "has only 2"),
        (["cancel-resize"], "still copying"),
    ]:
        assert message in cluster.run(*arguments, check=False).stderr


def test_tags_and_moves_the_rows_of_an_earlier_release(tmp_path, tmp_path_factory):
    archive = Path(__file__).parent / "data" / "format-1.tar.xz"
    with (extract_archive(archive, tmp_path_factory.mktemp("archive")) as archive_directory,
          run_archived_cluster(archive_directory, tmp_path) as cluster):
        query = "SELECT * FROM samples ORDER BY id"
        rows = cluster.connect().execute(query).fetchall()
        for command in ["add-group", "remove-group"]:
            cluster.run(command)
            assert cluster.connect().execute(query).fetchall() == rows
            cluster.run("verify")
