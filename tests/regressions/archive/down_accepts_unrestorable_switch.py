"""Below cluster version 5, `cluster down` exits with 0 although `--latest` refuses the commits after a switch.

Severity: loss
Trigger: an added group cannot archive its checkpoints
Promise: continuous-backup.md: "Once `cluster down` has exited with 0 on every host, `--latest` has every acknowledged commit."
Expected: `cluster down` exits with 1, or `--latest` has every row.
Got: it exits with 0 and prints nothing. The restore fails with "a resize to 2 groups has switched the buckets".
Cause: StopArchivedCluster() activates kMaxClusterVersion before it plans the restore, so Planner::OpenEmptyGroup() accepts the group's
    whole log. `archive restore` activates only the version of the objects, which is 4, and refuses it.
Control: the cluster has the highest version.
"""

import tempfile
from pathlib import Path

import archive_support
import operator_support
import support

ROW_COUNT = 1000


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as location, archive_support.manage_new_cluster() as source:
        archive_support.create_cluster_of_version(source, 6 if is_control else 5)
        operator_support.write_settings(source.directory, archive_location=location, drain_timeout_ms=8000)
        archive_support.start_nodes(source)
        archive_support.wait_for_base_backup(location)
        operator_support.run_statements(
            source.urls[0], ["CREATE TABLE entries (id int PRIMARY KEY)", f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})"])
        # This file fails the uploads of checkpoints, but not those of the log.
        chunk_path = Path(location) / archive_support.get_cluster_id(source) / "data-1" / "chunks"
        chunk_path.parent.mkdir()
        chunk_path.touch()
        source.run_command("add-group")
        operator_support.run_statements(source.urls[0], ["INSERT INTO entries VALUES (0)"])
        if source.run_command("down", check=False).returncode != 0:
            return []
        chunk_path.unlink()
        try:
            with archive_support.start_restored_cluster(location, "--latest") as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            return [f"cluster down exited with 0, but {error}"]
    return [] if row_count == ROW_COUNT + 1 else [f"the restored table has {row_count} rows; expected {ROW_COUNT + 1}"]


support.run_reproduction(reproduce)
