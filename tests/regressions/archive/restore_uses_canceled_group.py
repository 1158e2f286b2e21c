"""If an added group cannot write to the archive, a restore silently takes the data of a canceled group with the same number.

Severity: loss
Trigger: operator action, and an ordinary fault: the new hosts lack the archive's mount
Promise: R7, R10; continuous-backup.md: `--latest` has "the commits up to the last one whose writes are all archived", or fails.
Expected: `archive check` and the restore fail, as they do without the canceled add-group.
Got: both exit with 0. The restored cluster serves, and lacks about half of the rows, which were archived before either resize.
Cause: without a base backup of the new map, Planner::FollowSwitch() takes the latest incarnation that has objects. It accepts that
    group's part by its time alone. Only OpenEmptyGroup() requires the record of this resize.
"""

import subprocess
import time

import archive_support
import resize_support
import support

ROW_COUNT = 12000
# The second group's log must end between the canceled group's checkpoint and the end of its log.
FIRST_UPDATE_COUNT = 600
SECOND_UPDATE_COUNT = 200


def update_rows(connection, update_count):
    for row_id in range(1, update_count + 1):
        connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = %s", [row_id])
        time.sleep(0.015)


def reproduce(is_control):
    support.require_root()
    with archive_support.start_archived_cluster(group_count=1) as (source, location):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute(f"INSERT INTO accounts SELECT generate_series(1, {ROW_COUNT}), 0")
        if not is_control:
            with resize_support.run_in_background(source, "add-group", "--max-rows-per-second", 100):
                assert support.wait_until(lambda: list(location.glob("*/data-1/base/*"))), "the added group has archived no part"
                update_rows(connection, FIRST_UPDATE_COUNT)
                time.sleep(archive_support.UPLOAD_DELAY_S)
                source.run_command("cancel-resize")
        # The new members inherit this mount namespace.
        subprocess.run(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o ro tmpfs "$0" && exec "$@"', location,
                        source.binary, "cluster", "add-group", "--dir", source.directory], check=True, stdout=subprocess.DEVNULL)
        update_rows(connection, SECOND_UPDATE_COUNT)
        time.sleep(archive_support.UPLOAD_DELAY_S)
        source.kill_all_nodes()

        check_status = archive_support.run_archive_command("check", location, check=False).returncode
        try:
            with archive_support.start_restored_cluster(location, "--latest") as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM accounts")
        except RuntimeError as error:
            if "the last restorable time" in str(error) or "has switched the buckets" in str(error):
                return []
            raise
    if row_count == ROW_COUNT:
        return []
    return [f"the restored table has {row_count} rows; expected {ROW_COUNT}. archive check exited with {check_status}"]


support.run_reproduction(reproduce)
