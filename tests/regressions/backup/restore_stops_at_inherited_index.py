"""A restore stops if a unique index that a partition inherits rejects a saved row.

Severity: loss
Trigger: rare use. New time zone rules can cause this; the script edits the saved index instead.
Promise: O22
Expected: all rows and the sequence's position, and exit status 1 for the omitted index.
Got: "the restore is incomplete", and the target lacks a row.
Cause: that of restore_stops_at_check_of_partition.py.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE holds (id serial, region int, code text) PARTITION BY LIST (region)",
            "CREATE TABLE holds_1 PARTITION OF holds FOR VALUES IN (1)", "CREATE INDEX ON holds (region, code)",
            "INSERT INTO holds (region, code) VALUES (1, 'a'), (1, 'a')", "CREATE DATABASE restored"])
        directory = cluster.directory.parent / "backup"
        upgrade_support.run_backup_tool("backup", cluster, "snapshard", directory).check_returncode()
        if not is_control:
            upgrade_support.replace_in_manifest(directory, "CREATE INDEX", "CREATE UNIQUE INDEX")
        result = upgrade_support.run_backup_tool("restore", cluster, "restored", directory)
        actual = operator_support.fetch_outcome(upgrade_support.replace_database(cluster.urls[0], "restored"),
                                                "SELECT count(*), nextval('holds_id_seq') FROM holds")
        is_correct = actual == [(2, 3)] and result.returncode == int(not is_control)
        return [] if is_correct else [f"the restore exited with {result.returncode}, and the target has {actual}: {result.stderr}"]


support.run_reproduction(reproduce)
