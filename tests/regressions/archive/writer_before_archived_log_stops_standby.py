"""A writer that is open from before the archived log until after a standby's creation stops that standby for good.

Severity: promise
Trigger: plain use, with a transaction that is older than the continuous backup or than archive_retention_s
Promise: R13.
Expected: the standby shows the writer's rows after its commit.
Got: it serves the state before that commit, logs "began before the standby's base backup", and refuses pg_promote().
Cause: BatchReader::ReadEarlyTransactions() (src/standby/batch_reader.cc) reads only the log, but the spilled rows are only in the checkpoint.
"""

import archive_support
import support

ROW_COUNT = 10_000


def reproduce(is_control):
    with archive_support.start_archived_cluster(archive_interval_ms=100, archive_backup_interval_s=24, archive_retention_s=1) as (source, location):
        writer = support.connect(source.urls[0])
        writer.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        writer.execute("BEGIN")
        writer.execute(f"INSERT INTO payments SELECT generate_series(1, {ROW_COUNT})")
        if is_control:
            writer.execute("COMMIT")
        first_object = min(location.glob("*/data-0/log/*"))
        archive_support.run_archive_command("backup", location)
        assert support.wait_until(lambda: not first_object.exists()), "the first base backup has not expired within 30 s"
        with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
            writer.execute("COMMIT")
            reader = support.connect(standby.urls[0])
            if support.wait_until(lambda: support.fetch_value(reader, "SELECT count(*) FROM payments") == ROW_COUNT, timeout_s=15):
                return []
            return ["the standby lacks the writer's rows 15 s after its commit"]


support.run_reproduction(reproduce)
