"""ADD COLUMN or DROP COLUMN invalidates a view that compares two whole rows with IS DISTINCT FROM.

Severity: wrong
Trigger: plain use
Promise: Q1, D13
Expected: as in PostgreSQL 15, the view stays valid, and gives 42804 only for rows that are equal in all common fields.
Got: each query of the view gives 42601, and a backup exits with 1.
Cause: ResolveIsDistinct() (src/sql/expression/resolver.cc) paired the fields of whole rows like those of row constructors.
Repeats: every run.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE accounts AS SELECT 1 AS id, 5 AS balance, 'a' AS note",
            "CREATE TABLE copies AS SELECT 1 AS id, 6 AS balance, 'a' AS note",
            "CREATE VIEW changes AS SELECT id FROM accounts a JOIN copies c USING (id) WHERE a IS DISTINCT FROM c",
            "SELECT" if is_control else "ALTER TABLE accounts DROP COLUMN note"])
        actual = operator_support.fetch_outcome(cluster.urls[0], "TABLE changes")
        result = operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup")
    violations = [] if actual == [(1,)] else [f"TABLE changes: expected [(1,)], got {actual}"]
    return violations + ([operator_support.get_last_line(result.stderr)] if result.returncode != 0 else [])


support.run_reproduction(reproduce)
