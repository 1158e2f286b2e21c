"""A damaged checkpoint of an added group also fails a restore that names an earlier base backup.

Severity: loss
Trigger: one damaged object of the archive
Promise: continuous-backup.md: "To restore past a damaged base backup, name an earlier one with `--base-backup NUMBER`."
Expected: `--base-backup 1` restores a time after the switch, because the added group's whole log is intact.
Got: it fails with the same damaged chunk of base backup 2 as the restore without that option.
Cause: GroupArchive::FindLastPart() returns a part of a later base backup, so Planner::OpenAddedGroup() does not replay the whole log.
Control: no chunk is damaged.
"""

import archive_support
import operator_support
import resize_support
import support

ROW_COUNT = 50_000


def reproduce(is_control):
    with archive_support.start_archived_cluster() as (source, location):
        operator_support.run_statements(
            source.urls[0], ["CREATE TABLE entries (id int PRIMARY KEY)", f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})"])
        archive_support.run_archive_command("backup", location)
        cluster_directory = location / archive_support.get_cluster_id(source)
        with resize_support.run_in_background(source, "add-group", "--max-rows-per-second", 100) as process:
            assert support.wait_until(lambda: (cluster_directory / f"data-1/base/{2:020}").exists(), 60), "the group has archived no part"
            source.run_command("resize", "--groups", 2, "--max-rows-per-second", 100_000)
            assert process.wait(120) == 0, "add-group has failed"
        operator_support.run_statements(source.urls[0], ["INSERT INTO entries VALUES (0)"])
        source.run_command("down")
        if not is_control:
            chunk_path = min(cluster_directory.glob(f"data-1/chunks/{2:020}-*"))
            chunk_path.write_bytes(chunk_path.read_bytes()[:-1])
        print(archive_support.run_archive_command("check", location, check=False).stdout)
        try:
            with archive_support.start_restored_cluster(location, "--latest", "--base-backup", 1) as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            return [operator_support.get_last_line(str(error))]
    return [] if row_count == ROW_COUNT + 1 else [f"the restored table has {row_count} rows; expected {ROW_COUNT + 1}"]


support.run_reproduction(reproduce)
