"""After an upgrade, a view with NULLIF of a date and a timestamp fails, or returns other types than its declared ones.

Severity: wrong
Trigger: an upgrade from f82de28 or 45c4b11
Promise: D13, C14; a restore reproduces the views of a backup
Expected: the views return the same rows as before the upgrade, and the backup exits with 0.
Got: one view gives 42883, so every backup exits with 1 and a restore omits the view. The other returns an integer in a
  column that pg_attribute declares as interval. CHANGELOG.md mentions neither. 7fa759d passes.
Cause: 0b5c0104 changed the result type in ResolveNullIf(). ExpandView() binds the stored text again, and does not compare
  the result with ViewDefinition::columns.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    sentinel = "date '1970-01-01'" if is_control else "timestamp '1970-01-01'"
    age = f"nullif(due_date, {sentinel}) - date '2024-01-01'"
    day_count = age if is_control else f"extract(day FROM {age})"
    queries = ["TABLE ages", "TABLE day_counts"]
    with operator_support.start_released_cluster(False) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE invoices (id int PRIMARY KEY, due_date date)",
            "INSERT INTO invoices VALUES (1, '2024-01-05')",
            f"CREATE VIEW ages AS SELECT {age} AS age FROM invoices",
            f"CREATE VIEW day_counts AS SELECT {day_count} AS day_count FROM invoices",
        ])
        expected_results = [operator_support.fetch_outcome(cluster.urls[0], query) for query in queries]
        operator_support.upgrade_cluster(cluster)
        violations = []
        for query, expected in zip(queries, expected_results):
            actual = operator_support.fetch_outcome(cluster.urls[0], query)
            if actual != expected:
                violations.append(f"{query}: expected {expected}, got {actual}")
        result = operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup")
        if result.returncode != 0:
            violations.append(operator_support.get_last_line(result.stderr))
        return violations


support.run_reproduction(reproduce)
