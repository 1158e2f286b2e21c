"""A backup exits with 0 although its rows violate a foreign key, which its restore leaves NOT VALID.

Severity: promise
Trigger: an upgrade from a release that left orphans (storage/lost_index_entries_leave_orphans.py)
Promise: O17, O19
Expected: the backup names the foreign key and exits with 1, or its restore exits with 0.
Got: the backup exits with 0. The restore keeps all rows, makes the key NOT VALID, and exits with 1.
Cause: a backup checks its statements and single rows, but no foreign key.
Repeats: 4 of 4 runs; control 0 of 1.
"""

import tempfile

import operator_support
import support

STATEMENTS = [
    "CREATE TABLE customers (id int PRIMARY KEY)",
    """CREATE TABLE cards (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE,
                           closed_on date, UNIQUE (customer_id, closed_on))""",
    "INSERT INTO customers VALUES (7)",
    "INSERT INTO cards SELECT id, 7, NULL FROM generate_series(1, 10) id",
    "UPDATE cards SET id = id - 1",
    "DELETE FROM customers WHERE id = 7"]


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as backup_directory:
        with operator_support.start_released_cluster(is_control, coordinator_count=1) as source:
            operator_support.run_statements(source.urls[0], STATEMENTS)
            operator_support.upgrade_cluster(source)
            backup = operator_support.run_backup_tool("backup", source, backup_directory)
        if backup.returncode != 0:
            is_reported = not is_control and "cards_customer_id_fkey" in backup.stderr
            return [] if is_reported else [f"the backup failed: {operator_support.get_last_line(backup.stderr)}"]
        with support.start_cluster(group_count=1, coordinator_count=1) as target:
            restore = operator_support.run_backup_tool("restore", target, backup_directory)
    return [f"the backup exited with 0, and its restore with {restore.returncode}: {restore.stderr[-400:]}"] if restore.returncode else []


support.run_reproduction(reproduce)
