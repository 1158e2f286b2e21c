"""A role that may only create objects in its own schema runs DDL that succeeds, and from then on every backup of the whole cluster fails.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: O17 (O19 and docs/operations.md describe the failure, but no backup exists until an operator drops the object)
Expected: the DDL is refused, or the backup still saves all rows and writes SHA256SUMS.
Got: "a restore would fail at ..." and no file, for a view cycle, for a view that ADD COLUMN makes too deep, and for a table definition over 16 MiB.
Cause: src/sql/dump/schema_dump.cc:206 and :213 fail the whole dump for one object. CREATE OR REPLACE VIEW does not look for cycles,
and ALTER TABLE checks neither the dependent views' printed text (src/sql/catalog/format.cc:96) nor the size of the printed table.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import psycopg

import operator_support
import support

# The control omits the last statement of each case.
CASES = {
    "view cycle": ["CREATE VIEW app.a AS SELECT 1 AS x", "CREATE VIEW app.b AS TABLE app.a", "CREATE OR REPLACE VIEW app.a AS TABLE app.b"],
    "view depth": ["CREATE TABLE app.t (a int)", f"CREATE VIEW app.v AS SELECT {'NOT ' * 495} EXISTS (SELECT a FROM app.t)",
                   "ALTER TABLE app.t ADD b int"],
    "definition size": ["CREATE TABLE app.t (a text)"] + [
        f"ALTER TABLE app.t ADD {name} boolean GENERATED ALWAYS AS (a = $${chr(39) * 4_500_000}$$) STORED" for name in "bc"],
}


def reproduce(is_control):
    violations = []
    for name, statements in CASES.items():
        with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
            operator_support.run_statements(cluster.urls[0], ["CREATE TABLE accounts AS SELECT 1 AS id", "CREATE ROLE app", "CREATE SCHEMA app AUTHORIZATION app"])
            try:
                operator_support.run_statements(cluster.urls[0], ["SET ROLE app"] + (statements[:-1] if is_control else statements))
            except psycopg.Error as error:
                print(f"{name}: refused with {error.sqlstate}")
            backup_directory = cluster.directory.parent / "backup"
            result = operator_support.run_backup_tool("backup", cluster, backup_directory)
            if not (backup_directory / "SHA256SUMS").exists():
                violations.append(f"{name}: {operator_support.get_last_line(result.stderr)}")
    return violations


support.run_reproduction(reproduce)
