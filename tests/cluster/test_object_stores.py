"""The archive in object stores that throttle, keep versions, or deviate from S3."""

import collections
import hashlib
import re
import subprocess
import threading
import time

import pytest

from support.archive import Archive, enable_archive
from support.cluster import wait_until
from support.mock_object_store import run_mock_object_store
from support.object_store import run_object_store


@pytest.fixture
def mock_store(tmp_path):
    with run_mock_object_store(tmp_path) as (server, archive):
        yield server, archive


def start_source(start_cluster, archive, **settings):
    source = start_cluster(groups=1, coordinators=1, event_loops=1)
    source.connect().execute("CREATE TABLE items AS SELECT 1 AS id")
    enable_archive(source, archive.location, archive_credentials_file=str(archive.options[1]),
                   **settings)
    archive.wait_until_archived()
    return source


def check_restore(archive, directory):
    with archive.restore(directory / "restored", "--latest") as cluster:
        assert cluster.connect().execute("TABLE items").fetchall() == [(1,)]


def test_a_store_without_conditional_writes_is_reported(start_cluster, mock_store):
    server, archive = mock_store
    server.has_conditions = False
    source = start_source(start_cluster, archive)
    assert "If-None-Match" in archive.get_error("check")
    manager_name = source.wait_for_primary()["name"]
    wait_until(lambda: "If-None-Match" in source.read_log(manager_name))
    assert source.get_metrics(manager_name)["snapshard_archive_failures_total"] > 0
    server.has_conditions = True
    assert "The archive is intact" in archive.run("check").stdout


def test_a_truncated_list_without_a_token_is_continued(start_cluster, mock_store, tmp_path):
    server, archive = mock_store
    source = start_source(start_cluster, archive)
    source.destroy()
    # Several pages of common prefixes precede the cluster's.
    server.objects.update({f"0-{index}/key": b"other" for index in range(7)})
    server.sends_tokens = False
    assert "The archive is intact" in archive.run("check").stdout
    check_restore(archive, tmp_path)


def test_a_throttled_chunk_delays_only_itself(start_cluster, mock_store, tmp_path):
    server, archive = mock_store
    source = start_source(start_cluster, archive)
    written_keys = collections.Counter()
    is_throttled = threading.Event()
    is_throttled.set()

    def admit_write(key):
        match = re.search(r"data-0/chunks/0*2-\w+-(\d+)$", key)
        if match and match[1] == "2" and is_throttled.is_set():
            return False
        written_keys.update([key] if match else [])
        return True

    server.admit_write = admit_write
    archive.run("backup", "--timeout", 0, check=False)
    primary_name = source.wait_for_primary(0)["name"]
    wait_until(lambda: "SlowDown" in source.read_log(primary_name))
    assert any(key.endswith("-3") for key in written_keys)
    is_throttled.clear()
    wait_until(lambda: "Base backup 2" in archive.run("list").stdout)
    assert set(written_keys.values()) == {1} and set(written_keys) <= set(server.objects)
    source.destroy()
    check_restore(archive, tmp_path)


def send_signed_request(url, credentials_file, body=None):
    digest = hashlib.sha256((body or "").encode()).hexdigest()
    return subprocess.check_output(
        ["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3",
         "--user", credentials_file.read_text().strip(), "--header",
         f"x-amz-content-sha256: {digest}", *(["-X", "PUT", "--data", body] if body else []), url],
        text=True)


def test_a_versioned_bucket_frees_expired_objects(start_cluster, tmp_path):
    with run_object_store(tmp_path / "minio") as (_, bucket_url, credentials_file):
        send_signed_request(f"{bucket_url}?versioning=", credentials_file,
                            "<VersioningConfiguration><Status>Enabled</Status>"
                            "</VersioningConfiguration>")
        archive = Archive(f"{bucket_url}/backups", "--credentials-file", credentials_file)
        source = start_source(start_cluster, archive, archive_interval_ms=100)
        cluster_id = source.connect().execute("SHOW cluster_id").fetchone()[0]

        def list_versions(name):
            prefix = f"backups/{cluster_id}/{name}".replace("/", "%2F")
            text = send_signed_request(f"{bucket_url}?prefix={prefix}&versions=", credentials_file)
            return set(re.findall(r"<Key>(.*?)</Key>.*?<VersionId>(.*?)</VersionId>", text))

        prefixes = ["data-0/base/", f"manager/chunks/{1:020}-", "manager/base/",
                    "manager/log/", "manager/head"]
        first_versions = {prefix: min(list_versions(prefix)) for prefix in prefixes}
        enable_archive(source, archive.location, archive_credentials_file=str(credentials_file),
                       archive_interval_ms=100, archive_backup_interval_s=3, archive_retention_s=1)
        start_time = time.monotonic()
        for prefix, version in first_versions.items():
            wait_until(lambda: version not in list_versions(prefix),
                       timeout=start_time + 60 - time.monotonic())
        # No delete marker remains either.
        wait_until(lambda: not list_versions(f"manager/base/{1:020}"))
        source.run("down")
        archive.run("check")
        check_restore(archive, tmp_path)
