"""A backup of 0.1.0 cannot be restored by this release if a stored expression now raises an error, or a generated key now has another value.

Open: see the known issues in README.md.
Severity: loss
Trigger: operator action
Promise: O24, O22 ("If a newer release evaluates a definition differently, the restore still loads the rows")
Expected: every row is loaded and the restore reaches its last statement; a rejected definition is reported.
Got: "the restore is incomplete; repeat it on a new cluster" for each of the four cases, with an empty table or, for the foreign key, without the
later statements: sequence positions, owners, grants and logins. A backup that this release takes of the upgraded cluster fails in the same way.
Cause: src/backup/restore.cc:88 handles only 23514 and 23505, and src/backup/rejected_definitions.cc:18 drops only an index with an expression or a
predicate. Generated columns are not in the backup (src/sql/dump/schema_dump.cc:227), and rejected_definitions.cc:29 does not accept 23503.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import tempfile

import operator_support
import support

SLUG = r"slug text GENERATED ALWAYS AS (regexp_replace(name, '\s', '', 'g')) STORED"


def list_cases(is_control):
    # This release refuses `\s-` in brackets, and its `\s` also matches U+3000.
    pattern, space = (r"'^[a-z\s.-]+$'", "_") if is_control else (r"'^[a-z\s-.]+$'", "\u3000")
    return {
        "check": [f"CREATE TABLE t (name text CHECK (name ~ {pattern}))", "INSERT INTO t VALUES ('ann'), ('bob')"],
        "partial index": ["CREATE TABLE t (name text)", f"CREATE INDEX ON t (name) WHERE name ~ {pattern}", "INSERT INTO t VALUES ('ann'), ('bob')"],
        "unique generated column": [f"CREATE TABLE t (name text, {SLUG} UNIQUE)", f"INSERT INTO t VALUES ('ann{space}lee'), ('annlee')"],
        "referenced generated column": [f"CREATE TABLE t (name text, {SLUG} UNIQUE)", f"INSERT INTO t VALUES ('ann{space}lee'), ('bob')",
                                        "CREATE TABLE cards (owner text REFERENCES t (slug))", "INSERT INTO cards SELECT slug FROM t"],
    }


def reproduce(is_control):
    violations = []
    for name, statements in list_cases(is_control).items():
        with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as backup_directory:
            with operator_support.start_released_cluster(False, group_count=1, coordinator_count=1) as source:
                operator_support.run_statements(source.urls[0], statements + ["CREATE SEQUENCE ids", "SELECT setval('ids', 100)"])
                operator_support.run_backup_tool("backup", source, backup_directory).check_returncode()
            with support.start_cluster(group_count=1, coordinator_count=1) as target:
                result = operator_support.run_backup_tool("restore", target, backup_directory)
                outcome = operator_support.fetch_outcome(target.urls[0], "SELECT count(*), nextval('ids') FROM t")
                if outcome != [(2, 101)]:
                    violations.append(f"{name}: row count and next ID {outcome}, expected (2, 101); {operator_support.get_last_line(result.stderr)}")
    return violations


support.run_reproduction(reproduce)
