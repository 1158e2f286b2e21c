"""Periodic base backups share the chunks of unchanged files."""

import re

from support.archive import Archive, enable_archive
from support.cluster import wait_until

LOAD = "CREATE TABLE items AS SELECT id, md5(id::text) AS hash FROM generate_series(1, 50000) AS id"
QUERY = "SELECT count(*), max(hash) FROM items"


def list_backup_numbers(archive):
    return sorted(int(path.name) for path in archive.location.glob("*/manager/base/*[0-9]")
                  if path.name.isdigit())


def list_chunks(archive, number):
    return list(archive.location.glob(f"*/data-0/chunks/{number:020}-*[0-9]"))


def get_uploaded_size(archive, number):
    return sum(path.stat().st_size for path in list_chunks(archive, number))


def test_only_changed_files_are_uploaded_and_shared_chunks_outlive_their_backup(
        start_cluster, tmp_path):
    source = start_cluster(groups=1, coordinators=1, event_loops=1)
    source.connect().execute(LOAD)
    source.connect().execute("VACUUM FULL items")
    expected = source.connect().execute(QUERY).fetchall()
    archive = Archive(tmp_path / "archive")
    archive.location.mkdir()
    enable_archive(source, archive.location, archive_backup_interval_s=2, archive_retention_s=1)
    wait_until(lambda: list_backup_numbers(archive))
    wait_until(lambda: not list(archive.location.glob(f"*/data-0/base/{1:020}")))
    source.run("down")

    largest_chunk = max(archive.location.glob("*/data-0/chunks/*[0-9]"),
                        key=lambda path: path.stat().st_size)
    full_size = largest_chunk.stat().st_size
    last_number = list_backup_numbers(archive)[-1]
    assert full_size > 500_000 and get_uploaded_size(archive, last_number) < full_size / 10
    assert largest_chunk in list_chunks(archive, 1)
    archive.run("check")
    with archive.restore(tmp_path / "restored", "--latest") as cluster:
        assert cluster.connect().execute(QUERY).fetchall() == expected

    # The documented remedy for a damaged chunk is a requested base backup, which shares none.
    largest_chunk.write_bytes(b"damaged")
    assert "is damaged" in archive.get_error("check")
    enable_archive(source, archive.location)
    number = int(re.search(r"Base backup (\d+)", archive.run("backup").stdout)[1])
    assert get_uploaded_size(archive, number) >= full_size
