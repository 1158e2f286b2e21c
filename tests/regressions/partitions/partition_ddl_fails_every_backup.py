"""Some accepted DDL on partitions makes each backup exit with 1. After one kind, the restored table lacks a whole partition.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: O17; "DDL refuses expressions that a restore could not create" (docs/operations.md)
Expected: the DDL is refused or is complete, as in PostgreSQL (42P16, another name, and the sequence is dropped), and the backup restores.
Got: "a restore would fail at ALTER TABLE entries ATTACH PARTITION", after which SELECT from the restored parent returns no row;
  two relations with one name; a sequence that is owned by "........pg.dropped.3........".
Cause: src/sql/ddl/partition_members.cc. CheckPartition() (line 74) counts the inherited checks and triggers but does not compare their names.
  InheritIndexes() (line 228) chooses a partition's index name before the parent's new index is in the catalog. InheritColumns() drops a column without its
  partition's own sequence.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib

import psycopg

import operator_support
import support
import upgrade_support

SETUP = [
    "CREATE TABLE entries (id int, year int, position int, CONSTRAINT has_valid_id CHECK (id > 0)) PARTITION BY LIST (year)",
    "CREATE TABLE legacy (id int, year int, position serial, CONSTRAINT has_valid_id CHECK (id > 0))",
    "ALTER TABLE entries ATTACH PARTITION legacy FOR VALUES IN (2026)",
    "INSERT INTO entries VALUES (1, 2026, 1)"]
CHANGES = [
    "ALTER TABLE legacy RENAME CONSTRAINT has_valid_id TO legacy_has_valid_id",
    "CREATE INDEX legacy_position_idx ON entries (position)",
    "ALTER TABLE entries DROP COLUMN position"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        for index, change in enumerate(CHANGES):
            operator_support.run_statements(cluster.urls[0], [f"CREATE DATABASE source{index}", f"CREATE DATABASE target{index}"])
            source_url, target_url = (upgrade_support.replace_database(cluster.urls[0], f"{name}{index}") for name in ("source", "target"))
            operator_support.run_statements(source_url, SETUP)
            with contextlib.suppress(psycopg.Error):
                operator_support.run_statements(source_url, [] if is_control else [change])
            directory = cluster.directory.parent / f"backup{index}"
            result = upgrade_support.run_backup_tool("backup", cluster, f"source{index}", directory)
            violations += [f"after {change}: {line}" for line in result.stderr.splitlines() if "would fail" in line]
            upgrade_support.run_backup_tool("restore", cluster, f"target{index}", directory)
            if (actual := operator_support.fetch_outcome(target_url, "SELECT id FROM entries")) != [(1,)]:
                violations.append(f"after {change}, the restored table has {actual}; expected [(1,)]")
    return violations


support.run_reproduction(reproduce)
