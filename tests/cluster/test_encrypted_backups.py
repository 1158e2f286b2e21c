"""The encryption of logical backups and of the archive."""

import hashlib
import secrets
import shutil

import pytest

from support.archive import Archive, enable_archive
from support.cluster import run_snapshard

SETUP = "CREATE TABLE cards (pan text); INSERT INTO cards VALUES ('4111111111111111')"


def write_key_file(path, *keys):
    path.write_text("".join(f"{key}\n" for key in keys))
    path.chmod(0o600)
    return path


def read_cards(cluster):
    return sorted(pan for pan, in cluster.connect().execute("TABLE cards"))


def assert_files_are_encrypted(directory):
    paths = [path for path in directory.rglob("*") if path.is_file() and path.name != "SHA256SUMS"
             and path.suffix != ".tmp"]
    assert len(paths) > 1
    for path in paths:
        contents = path.read_bytes()
        assert contents.startswith(b"SSENC001") and b"4111111111" not in contents, path


def replace_file(path, contents):
    """Also corrects the file's checksum."""
    checksum_file = path.with_name("SHA256SUMS")
    old_checksum, checksum = (hashlib.sha256(data).hexdigest()
                              for data in [path.read_bytes(), contents])
    checksum_file.write_text(checksum_file.read_text().replace(old_checksum, checksum))
    path.write_bytes(contents)


def test_a_backup_needs_its_key_and_authentic_files(start_cluster, tmp_path):
    source, target = (start_cluster(groups=1, coordinators=1) for _ in range(2))
    source.connect().execute(SETUP)
    key = secrets.token_hex(32)
    key_option = ["--key-file", write_key_file(tmp_path / "key", key)]
    for name, options in [("first", key_option), ("second", key_option), ("plain", [])]:
        run_snapshard("backup", "--url", source.get_urls()[0], *options, tmp_path / name)
    assert_files_are_encrypted(tmp_path / "first")

    def run_restore(name, *keys):
        options = ["--key-file", write_key_file(tmp_path / "keys", *keys)] if keys else []
        return run_snapshard("restore", "--url", target.get_urls()[0], *options, tmp_path / name,
                             check=False).stderr

    assert "needs a key file" in run_restore("first")
    assert "a key that the key file lacks" in run_restore("first", secrets.token_hex(32))
    assert "64 hexadecimal digits" in run_restore("first", "passphrase")
    assert "is not encrypted" in run_restore("plain", key)

    chunk, = (tmp_path / "second").glob("*.zst")
    contents = chunk.read_bytes()
    flipped = [contents[:index] + bytes([contents[index] ^ 1]) + contents[index + 1:]
               for index in [0, 8, 20, 50, 60, len(contents) - 1]]
    others = [(tmp_path / name / chunk.name).read_bytes() for name in ["first", "plain"]]
    for changed_contents in [*flipped, *others, contents[:-1], b""]:
        replace_file(chunk, changed_contents)
        assert "is damaged" in run_restore("second", key)

    run_restore("first", secrets.token_hex(32), key)
    assert read_cards(target) == ["4111111111111111"]


def test_an_archive_is_restored_across_a_key_rotation(start_cluster, tmp_path):
    source = start_cluster(groups=1, coordinators=1)
    source.connect().execute(SETUP)
    location, key_file = tmp_path / "archive", tmp_path / "key"
    location.mkdir()
    archive = Archive(location, "--key-file", key_file)
    old_key, new_key = secrets.token_hex(32), secrets.token_hex(32)
    for keys in [[old_key], [new_key, old_key]]:
        enable_archive(source, location, archive_key_file=str(write_key_file(key_file, *keys)))
        source.connect().execute("INSERT INTO cards VALUES (%s)", [f"4111-{len(keys)}"])
        archive.wait_until_archived()
    source.destroy()
    assert_files_are_encrypted(location)
    assert "The archive is intact" in archive.run("check").stdout
    with archive.restore(tmp_path / "restored", "--latest") as cluster:
        assert read_cards(cluster) == ["4111-1", "4111-2", "4111111111111111"]

    assert "needs a key file" in Archive(location).get_error("list")
    write_key_file(key_file, new_key)
    assert "a key that the key file lacks" in archive.get_error("check")
    write_key_file(key_file, new_key, old_key)
    paths = sorted(location.rglob("*"), key=lambda path: path.is_file() and path.stat().st_size)
    shutil.copy(paths[-2], paths[-1])
    assert "is damaged" in archive.get_error("check")


@pytest.mark.parametrize("scheme, has_warning", [("http", True), ("https", False)])
def test_an_http_archive_gives_a_warning(tmp_path, scheme, has_warning):
    # The missing key file ends the command before its first request.
    archive = Archive(f"{scheme}://127.0.0.1/bucket", "--credentials-file", tmp_path / "missing",
                      "--key-file", tmp_path / "missing")
    assert ("uses http://" in archive.get_error("list")) == has_warning
