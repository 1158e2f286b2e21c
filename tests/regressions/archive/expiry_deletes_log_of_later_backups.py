"""After a failover of a group without recent writes, every new base backup needs log that has expired, so nothing can be restored.

Open: see the known issues in README.md.
Severity: loss
Trigger: ordinary fault
Promise: R6, R7: "you can create a new cluster in the state of any time in the last week"; `archive backup` repairs a gap.
Expected: `archive restore --latest` has the table's rows.
Got: the restore fails with "the archive has a gap: the log of data-0 lacks indexes 8 to 9", also after `archive backup` has succeeded.
    One retention period after the failover, the last restorable base backup has expired too. The trigger is a group without a write
    for archive_retention_s (2 s here), with two elections and then a restart of its primary after its last write.
Cause: the index of a data member's checkpoint is its replay_index (src/datanode/group_state.cc:655), which only a write-back job or
    a restart advances. Elections add entries without such a job, so a restarted member has a higher index than its peers.
    RemoveExpiredObjects() (src/archive/base_backup_writer.cc:279) deletes the log below the retained manifests' indexes without
    raising the head's start_index, so PlanBackup() and AwaitArchivedLog() accept a later checkpoint that has a lower index.
Repeats: 3 of 3 runs; control, without the restart, 0 of 2.
"""

import signal
import time

import archive_support
import support
from archive_support import run_archive_command

ROW_COUNT = 50
RETENTION_S = 2
# Two base backups, the retention period and an expiry.
EXPIRY_DELAY_S = 10


def switch_primary(cluster, node_name):
    cluster.run_command("switchover", node_name)
    time.sleep(1)  # The election's entries get an archive object of their own.


def reproduce(is_control):
    settings = {"archive_interval_ms": 100, "archive_backup_interval_s": 3, "archive_retention_s": RETENTION_S}
    with archive_support.start_archived_cluster(**settings) as (source, location):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        connection.execute(f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})")
        time.sleep(2)
        switch_primary(source, "data-0-1")
        switch_primary(source, "data-0-2")
        if not is_control:
            source.run_command("stop", "data-0-0")
            source.run_command("start", "data-0-0")
            time.sleep(1)
        switch_primary(source, "data-0-0")
        time.sleep(EXPIRY_DELAY_S)

        source.send_signal(source.get_nodes(name="data-0-0")[0], signal.SIGKILL)
        time.sleep(EXPIRY_DELAY_S)
        run_archive_command("backup", location)
        source.kill_all_nodes()

        try:
            with archive_support.start_restored_cluster(location, "--latest") as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            listing = run_archive_command("list", location, check=False).stdout
            defects = run_archive_command("check", location, check=False).stdout
            return [f"{error}; {defects.count('Defect:')} of {listing.count('Base backup')} base backups have a defect"]
        return [] if row_count == ROW_COUNT else [f"the restored table has {row_count} rows, expected {ROW_COUNT}"]


support.run_reproduction(reproduce)
