"""A parent's new constraint can take the name of a partition's own. A backup or a dump of that table then does not restore whole.

Severity: promise
Trigger: rare use. The foreign key's case is PostgreSQL's procedure for a short lock: add the key to each partition, then to the parent.
Promise: O17, C3
Expected: as in PostgreSQL, the check is refused (42710), and the parent's foreign key adopts the partition's equal one. Both tools restore the table.
Got: the partition has two constraints of one name. With the check, the restore omits ATTACH PARTITION, so the parent returns no row, and both
  commands exit with 1. With either constraint, pg_restore fails with "constraint already exists".
Cause: DefectFinder::CheckConstraints() in src/sql/catalog/partition_defects.cc compares only the names of checks with each other.
  DdlEditor::InheritForeignKeys() neither adopts nor renames; only ATTACH PARTITION merges equal keys.
Repeats: 3 of 3 runs, also at 3f5e11b6; control 0 of 2.
"""

import contextlib

import psycopg

import operator_support
import support
import upgrade_support
from sql_support import execute_statement

SETUP = [
    "CREATE TABLE accounts (id int PRIMARY KEY)", "INSERT INTO accounts VALUES (1)",
    "CREATE TABLE entries (id int, year int, account int) PARTITION BY LIST (year)",
    "CREATE TABLE entries_2026 PARTITION OF entries FOR VALUES IN (2026)", "INSERT INTO entries VALUES (1, 2026, 1)"]
# The partition's constraint, then the parent's.
CASES = [("UNIQUE (id, account)", "CHECK (account > 0)"), ("FOREIGN KEY (account) REFERENCES accounts",) * 2]


def check_adoption(url):
    connection = support.connect(url)
    add_key = "ALTER TABLE {} ADD CONSTRAINT valid_account FOREIGN KEY (account) REFERENCES accounts"
    operator_support.run_statements(url, SETUP + [
        "CREATE TABLE entries_2027 PARTITION OF entries FOR VALUES IN (2027)", "INSERT INTO entries VALUES (2, 2027, 2)", add_key.format("entries_2026")])
    count_keys = "SELECT count(*) FROM pg_constraint WHERE conrelid = 'entries_2026'::regclass AND conname = 'valid_account'"
    steps = [
        (add_key.format("entries"), "ERROR 23503"), (count_keys, ["1"]), ("DELETE FROM accounts", "ERROR 23503"),
        ("DELETE FROM entries_2027", "DELETE 1"), (add_key.format("entries") + " ON DELETE CASCADE", "ERROR 42710"),
        (f"BEGIN; {add_key.format('entries')}; {count_keys}", ["1"]), ("ROLLBACK", "ROLLBACK"),
        (add_key.format("entries"), "ALTER TABLE"), (count_keys, ["1"]), ("DELETE FROM accounts", "ERROR 23503"),
        ("INSERT INTO entries_2026 VALUES (3, 2026, 3)", "ERROR 23503"),
        ("ALTER TABLE entries DROP CONSTRAINT valid_account", "ALTER TABLE"), (count_keys, ["0"]), ("DELETE FROM accounts", "DELETE 1")]
    return [f"{statement}: got {actual}, expected {expected}" for statement, expected in steps
            if (actual := execute_statement(connection, statement)) != expected]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        for index, (partition_constraint, parent_constraint) in enumerate(CASES):
            names = [f"{name}{index}" for name in ("source", "restored", "loaded")]
            operator_support.run_statements(cluster.urls[0], [f"CREATE DATABASE {name}" for name in names])
            source_url, restored_url, loaded_url = (upgrade_support.replace_database(cluster.urls[0], name) for name in names)
            operator_support.run_statements(source_url, SETUP + [f"ALTER TABLE entries_2026 ADD CONSTRAINT valid_account {partition_constraint}"])
            parent_name = "other_name" if is_control else "valid_account"
            with contextlib.suppress(psycopg.errors.DuplicateObject):
                operator_support.run_statements(source_url, [f"ALTER TABLE entries ADD CONSTRAINT {parent_name} {parent_constraint}"])
            directory, dump_path = (cluster.directory.parent / f"{name}{index}" for name in ("backup", "dump"))
            upgrade_support.run_backup_tool("backup", cluster, names[0], directory)
            upgrade_support.run_backup_tool("restore", cluster, names[1], directory)
            if (actual := operator_support.fetch_outcome(restored_url, "SELECT id FROM entries")) != [(1,)]:
                violations.append(f"with {parent_constraint}, the restored table has {actual}; expected [(1,)]")
            operator_support.run_program("pg_dump", "--format=custom", "--file", dump_path, source_url)
            result = operator_support.run_program("pg_restore", "--exit-on-error", "--dbname", loaded_url, dump_path, check=False)
            if result.returncode != 0:
                violations.append(f"with {parent_constraint}: {result.stderr.splitlines()[0]}")
        return violations if is_control else violations + check_adoption(cluster.urls[0])


support.run_reproduction(reproduce)
