"""Statements see every row when the first read of a table file fails."""

import os
import re
import shutil
from pathlib import Path

import psycopg
import pytest

from support.cluster import wait_until

BATCH_ROW_COUNT = 4000
MEMBERS = ["data-0-0", "data-0-1", "data-0-2"]


def find_table_files(directory):
    """Returns the first row ID and the path of each table file with rows, in key order."""
    matches = {path: re.search(rb"row (\d+) ", path.read_bytes())
               for path in directory.glob("store/current/*.sst")}
    return sorted((int(match[1]), path) for path, match in matches.items() if match)


def count_table_files(directory):
    try:
        return len(find_table_files(directory))
    except FileNotFoundError:  # A compaction has replaced it.
        return 0


@pytest.fixture
def stopped_cluster(start_cluster):
    """One group, whose members have the rows of `entries` in several files of one level."""
    cluster = start_cluster(groups=1, coordinators=1, event_loops=1)
    directories = [Path(cluster.get_node(name)["data_dir"]) for name in MEMBERS]
    cluster.run("down")
    config = cluster.config_file.read_text()
    cluster.config_file.write_text(config.replace("store_flush_mb = 0", "store_flush_mb = 1"))
    cluster.run("up")
    connection = cluster.connect()
    connection.execute("CREATE TABLE entries (id int PRIMARY KEY, amount int, body text)")
    row_count = 0
    while min(map(count_table_files, directories)) < 4:
        connection.execute(
            "INSERT INTO entries SELECT n, 0, 'row ' || n || ' ' || repeat(md5(n::text), 10)"
            " FROM generate_series(%s::int, %s::int) n",
            [row_count + 1, row_count + BATCH_ROW_COUNT])
        row_count += BATCH_ROW_COUNT
        assert row_count < 1_000_000
    cluster.run("down")
    return cluster, directories, row_count


def evict_from_page_cache(path):
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_a_range_continues_into_a_file_outside_the_page_cache(stopped_cluster):
    cluster, _, _ = stopped_cluster
    cluster.run("up")
    connection = cluster.connect()
    files = find_table_files(Path(cluster.wait_for_primary(0)["data_dir"]))
    statements = ["UPDATE entries SET amount = 1 WHERE id BETWEEN %s AND %s",
                  "SELECT id FROM entries WHERE id BETWEEN %s AND %s FOR UPDATE",
                  "SELECT id FROM entries WHERE id BETWEEN %s AND %s ORDER BY id LIMIT 20"]
    row_counts = []
    for statement, (first_id, path) in zip(statements, files[1:]):
        connection.execute("SELECT id FROM entries WHERE id BETWEEN %s AND %s",
                           [first_id - 10, first_id - 2])
        evict_from_page_cache(path)
        row_counts.append(connection.execute(statement, [first_id - 4, first_id + 15]).rowcount)
    assert row_counts == [20, 20, 20]


def test_a_damaged_first_block_stops_the_member_and_is_repaired(stopped_cluster):
    cluster, directories, row_count = stopped_cluster
    flip_bit(find_table_files(directories[0])[1][1], 100)

    def count_rows_on_first_member():
        cluster.run("up")
        cluster.wait_until_recovered()
        cluster.run("switchover", MEMBERS[0])
        return cluster.connect().execute("SELECT count(*) FROM entries").fetchone()[0]

    assert count_rows_on_first_member() == row_count
    wait_until(lambda: not cluster.get_node(MEMBERS[0])["pid"])
    assert "XX001" in cluster.read_log(MEMBERS[0])

    assert count_rows_on_first_member() == row_count
    assert cluster.wait_for_primary(0)["name"] == MEMBERS[0]
    wait_until(lambda: not (directories[0] / "store/damaged").exists())
    assert re.search("moving the damaged.*installing a checkpoint.*removing \\S*store/damaged",
                     cluster.read_log(MEMBERS[0]), re.DOTALL)


def flip_bit(path, offset):
    with path.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


def start_with_damaged_members(cluster, directories):
    """Damages another file in each of the directories, and verifies the files every second."""
    for index, directory in enumerate(directories):
        flip_bit(find_table_files(directory)[index][1], 100)
    config = cluster.config_file.read_text()
    cluster.config_file.write_text(re.sub("scrub_interval_s.*", "scrub_interval_s = 1", config))
    cluster.run("up")


def list_metric_values(cluster, name):
    return [cluster.get_metrics(member)[f"snapshard_{name}"] for member in MEMBERS]


def wait_for_scrub(cluster, member):
    ages_s = [0]

    def has_age_decreased():
        ages_s.append(cluster.get_metrics(member)["snapshard_replication_scrub_age_seconds"])
        return ages_s[-1] < ages_s[-2]

    wait_until(has_age_decreased)


def test_two_damaged_members_are_repaired_without_a_stop(stopped_cluster):
    cluster, directories, row_count = stopped_cluster
    start_with_damaged_members(cluster, directories[:2])
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (id serial PRIMARY KEY)")
    event_ids = []

    def write_and_check_repairs():
        event_ids.extend(connection.execute("INSERT INTO events DEFAULT VALUES RETURNING id"))
        return (all(list_metric_values(cluster, "replication_damage_detections_total")[:2])
                and not any(list_metric_values(cluster, "replication_is_damaged")))

    wait_until(write_and_check_repairs)
    for member in MEMBERS:
        wait_for_scrub(cluster, member)
        cluster.wait_until_recovered()
        cluster.run("switchover", member)
        assert connection.execute("SELECT count(body) FROM entries").fetchone()[0] == row_count
        assert connection.execute("SELECT id FROM events ORDER BY id").fetchall() == event_ids
    for name in "table_file_bytes", "file_reads_total", "row_cache_misses_total", "disk_bytes":
        assert min(list_metric_values(cluster, f"store_{name}")) > 0


def test_three_damaged_members_keep_serving_their_intact_rows(stopped_cluster):
    cluster, directories, row_count = stopped_cluster
    start_with_damaged_members(cluster, directories)

    def fetch_last_row():
        query = "SELECT id FROM entries WHERE id = %s"
        return cluster.connect().execute(query, [row_count]).fetchall()

    wait_until(lambda: all(list_metric_values(cluster, "replication_is_damaged")))
    assert fetch_last_row() == [(row_count,)]
    cluster.run("down")
    cluster.run("up")
    assert fetch_last_row() == [(row_count,)]
    assert not any((directory / "store/damaged").exists() for directory in directories)

    # Each primary stops at its damaged block, and moves its store aside at its next start.
    connection = cluster.connect(options="-c statement_timeout=3s")
    with pytest.raises(psycopg.Error):
        connection.execute("SELECT count(body) FROM entries")
    for _ in range(2):
        cluster.kill(*(member for member in MEMBERS if cluster.get_node(member)["pid"]))
        for member in MEMBERS:
            cluster.run("start", member, check=False)
    assert fetch_last_row() == [(row_count,)]


def test_copy_of_a_store_resumes_from_a_standby_after_a_crash(stopped_cluster):
    cluster, directories, row_count = stopped_cluster
    cluster.config_file.write_text("seeding_mb_per_s = 2\n" + cluster.config_file.read_text())
    cluster.run("up")
    cluster.wait_until_recovered()
    cluster.kill(MEMBERS[2])
    shutil.rmtree(directories[2])
    cluster.run("start", MEMBERS[2])
    received_name = "snapshard_replication_seeding_received_bytes_total"

    def has_received_half():
        metrics = cluster.get_metrics(MEMBERS[2])
        return 0 < metrics["snapshard_replication_seeding_remaining_bytes"] < metrics[received_name]

    wait_until(has_received_half)
    source = cluster.wait_for_primary(0)["name"]
    cluster.run("switchover", MEMBERS[1] if source == MEMBERS[0] else MEMBERS[0])
    cluster.kill(MEMBERS[2])
    cluster.run("start", MEMBERS[2])
    cluster.wait_until_recovered()

    missing_size, total_size, last_source = re.findall(
        r"fetching (\d+) of the (\d+) bytes of a checkpoint from ([\w-]+)",
        cluster.read_log(MEMBERS[2]))[-1]
    assert last_source == source
    assert int(missing_size) < 0.6 * int(total_size)
    assert cluster.get_metrics(MEMBERS[2])[received_name] == int(missing_size)
    cluster.run("switchover", MEMBERS[2])
    assert cluster.connect().execute("SELECT count(*) FROM entries").fetchone()[0] == row_count


def test_source_of_a_copy_learns_of_its_damage_from_the_receiver(stopped_cluster):
    cluster, directories, row_count = stopped_cluster
    flip_bit(find_table_files(directories[0])[0][1], 100)
    shutil.rmtree(directories[2])
    cluster.run("up")
    cluster.wait_until_recovered()
    wait_until(lambda: not any(list_metric_values(cluster, "replication_is_damaged")))
    assert list_metric_values(cluster, "replication_damage_detections_total") == [1, 0, 0]
    assert "cannot fetch a checkpoint: XX001" in cluster.read_log(MEMBERS[2])
    cluster.run("switchover", MEMBERS[2])
    assert cluster.connect().execute("SELECT count(*) FROM entries").fetchone()[0] == row_count
