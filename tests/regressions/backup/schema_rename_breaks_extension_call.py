"""A view that calls extensions.digest() fails after its schema is renamed, or its extension is moved, and then each backup exits with 1.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: D19, "A view keeps its meaning after renames"
Expected: as in PostgreSQL, the view follows the renamed schema, and DROP EXTENSION gives 2BP01 while a view calls its function.
Got: the view gives 3F000 or 42883, the backup prints "a restore would fail at CREATE VIEW", and a restore omits the view.
Cause: a stored query keeps the written schema name of an extension's function, which ResolveExtensionFunction() (src/sql/catalog/extensions.cc:43)
  compares at each use, and FormatNode() prints (src/sql/binder/format_expression.cc:174). No dependency on the extension or its schema is recorded.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib

import psycopg

import operator_support
import support

CHANGES = {
    "renamed": ["ALTER SCHEMA extensions RENAME TO crypto"],
    "moved": ["DROP EXTENSION pgcrypto", "CREATE EXTENSION IF NOT EXISTS pgcrypto SCHEMA public"]}


def reproduce(is_control):
    violations = []
    for name, statements in CHANGES.items():
        with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
            url = cluster.urls[0]
            operator_support.run_statements(url, [
                "CREATE SCHEMA extensions",
                "CREATE EXTENSION pgcrypto SCHEMA extensions",
                "CREATE VIEW fingerprints AS SELECT extensions.digest('a', 'sha256') AS hash"])
            expected = operator_support.fetch_outcome(url, "TABLE fingerprints")
            with contextlib.suppress(psycopg.errors.DependentObjectsStillExist):
                operator_support.run_statements(url, [] if is_control else statements)
            actual = operator_support.fetch_outcome(url, "TABLE fingerprints")
            if actual != expected:
                violations.append(f"{name}: the view returns {actual}; expected its row")
            result = operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup")
            if result.returncode != 0:
                violations.append(f"{name}: the backup exited with {result.returncode}: {operator_support.get_last_line(result.stderr)}")
    return violations


support.run_reproduction(reproduce)
