"""After a tzdata update, a backup exits with 0 although its restore omits a unique index on an expression with that zone.

Severity: promise
Trigger: operator action (docs/operations.md says to create such an index again after the update)
Promise: O17, O19
Expected: the backup names the index and exits with 1, or its restore exits with 0.
Got: the backup exits with 0. The restore keeps all rows, omits the index, and exits with 1.
Cause: a backup does not compute index keys. Under the later rules, two rows have the same key.
Repeats: 4 of 4 runs; control 0 of 1.
"""

import ctypes
import re
import shutil
import tempfile
from pathlib import Path

import operator_support
import support

ZONE_DIRECTORY = Path("/usr/share/zoneinfo")
STATEMENTS = [
    "CREATE TABLE settlements (id int PRIMARY KEY, instant timestamptz)",
    "CREATE UNIQUE INDEX settlement_date_key ON settlements (((instant AT TIME ZONE 'Asia/Tokyo')::date))",
    "CREATE UNIQUE INDEX partial_key ON settlements ((id / 10)) WHERE instant AT TIME ZONE 'Asia/Tokyo' < '2030-01-02'",
    "CREATE INDEX failing_key ON settlements ((1 / (extract(hour FROM instant AT TIME ZONE 'Asia/Tokyo') - 20)))",
    "CREATE UNIQUE INDEX valid_key ON settlements ((1 / (id - 1)), instant) WHERE id > 1",
    "INSERT INTO settlements VALUES (1, '2030-01-01 14:00Z'), (2, '2030-01-01 16:00Z'), (3, NULL), (4, NULL)"]


def install_later_rules(later_directory):
    """Moves this process to a new mount namespace, in which Asia/Tokyo has the offset of Asia/Dubai."""
    shutil.copytree(ZONE_DIRECTORY, later_directory, symlinks=True)
    shutil.copy(later_directory / "Asia/Dubai", later_directory / "Asia/Tokyo")
    source_file = later_directory / "tzdata.zi"
    source = re.sub(r"Z Asia/Tokyo \S+", "Z Asia/Tokyo 3:41:12", source_file.read_text())
    source_file.write_text(re.sub(r"# version \S+", "# version 2999a", source))
    if ctypes.CDLL(None, use_errno=True).unshare(operator_support.CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    operator_support.run_program("mount", "--make-rprivate", "/")
    operator_support.run_program("mount", "--bind", later_directory, ZONE_DIRECTORY)


def reproduce(is_control):
    support.require_root()
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory, ignore_cleanup_errors=True) as directory:
        backup_directory = Path(directory) / "backup"
        with support.start_cluster(group_count=1, coordinator_count=1) as source:
            operator_support.run_statements(source.urls[0], STATEMENTS)
            source.run_command("down")
            if not is_control:
                install_later_rules(Path(directory) / "zoneinfo")
            source.run_command("up")
            backup = operator_support.run_backup_tool("backup", source, backup_directory)
        if backup.returncode != 0:
            is_reported = not is_control and re.findall(r"INDEX (\w+)", backup.stderr) == ["settlement_date_key", "partial_key", "failing_key"]
            return [] if is_reported else [f"the backup failed: {operator_support.get_last_line(backup.stderr)}"]
        with support.start_cluster(group_count=1, coordinator_count=1) as target:
            restore = operator_support.run_backup_tool("restore", target, backup_directory)
    return [f"the backup exited with 0, and its restore with {restore.returncode}: {restore.stderr[-400:]}"] if restore.returncode else []


support.run_reproduction(reproduce)
