"""The archive of a continuous backup, and clusters that are restored from it."""

import contextlib
import datetime
import re

from support.cluster import reserve_cluster, run_snapshard, wait_until
from support.wallet import ACCOUNT_COUNT, INITIAL_BALANCE, read_totals


class Archive:
    def __init__(self, location, *options):
        self.location = location
        self.options = options

    def run(self, command, *arguments, check=True):
        return run_snapshard("archive", command, self.location, *self.options, *arguments,
                             check=check)

    def get_error(self, command, *arguments):
        result = self.run(command, *arguments, check=False)
        assert result.returncode == 1, result
        return result.stdout + result.stderr

    def wait_until_archived(self):
        """Waits until the current time can be restored, and returns it."""
        def read_latest_time():
            match = re.search(r"Latest point: (\S+)", self.run("list", check=False).stdout)
            return match and datetime.datetime.fromisoformat(match[1])

        wait_until(read_latest_time)
        now = datetime.datetime.now(datetime.UTC)
        wait_until(lambda: (read_latest_time() or now) > now)
        return now

    @contextlib.contextmanager
    def restore(self, directory, *target):
        with reserve_cluster(directory, groups=3) as cluster:
            self.run("restore", "--dir", directory, "--port", cluster.first_port, *target)
            cluster.run("up")
            yield cluster
            cluster.run("verify")


def enable_archive(cluster, location, binary=None, is_new_cluster=False, **settings):
    settings = {"archive_location": str(location), "archive_interval_ms": 50} | settings
    lines = "".join(f"{key} = {value!r}\n" for key, value in settings.items())
    text = re.sub(r"(?m)^archive_.*\n", "", cluster.config_file.read_text())
    cluster.config_file.write_text(lines + text)
    cluster.run("prepare" if is_new_cluster else "down")
    cluster.run("up", binary=binary)


def read_transfer_ids(cluster):
    connection = cluster.connect()
    assert read_totals(connection) == (ACCOUNT_COUNT, ACCOUNT_COUNT * INITIAL_BALANCE)
    return {row[0] for row in connection.execute("SELECT id FROM transfers")}


def read_transaction_id(connection):
    return int(connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0])
