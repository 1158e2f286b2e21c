"""After an upgrade from 0.1.0, one view that this release rejects makes every backup fail.

Severity: promise
Trigger: operator action
Promise: O24, O17, Q1
Expected: the backup saves the rows and writes SHA256SUMS. Views that PostgreSQL accepts still work.
Got: "a restore would fail at view", and no backup. Each view of VALID_VIEWS fails when it is read.
Cause: CheckViews() (src/sql/dump/schema_dump.cc:122) fails the whole dump for one view. Views are
stored as text, and the binder has become stricter. f3ce196 has fixes (journal/old-views.md).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support

VALID_VIEWS = {
    "equal_keys": "SELECT n AS p, n AS q, GROUPING(n) FROM t GROUP BY ROLLUP (p, q)",
    "direct_argument":
        "SELECT percentile_disc(n) WITHIN GROUP (ORDER BY note) FROM t GROUP BY ROLLUP (n)",
    "renamed_field": "SELECT (x).old_name FROM (SELECT r AS x FROM renamed r) s",
}
INVALID_VIEWS = {
    "ungrouped": "SELECT (SELECT sum((SELECT t.n))) AS a, note FROM t",
    "zoned_time": "SELECT time '09:30 Europe/Berlin' AS a FROM t",
}


def reproduce(is_control):
    with operator_support.start_released_cluster(
            False, group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE t (n int, note text); INSERT INTO t VALUES (1, 'a')",
            "CREATE TABLE renamed (old_name int); INSERT INTO renamed VALUES (7)",
            *(f"CREATE VIEW {name} AS {query}"
              for name, query in (VALID_VIEWS | INVALID_VIEWS).items()),
            "ALTER TABLE renamed RENAME old_name TO new_name"])
        if not is_control:
            operator_support.upgrade_cluster(cluster)
        violations = []
        for name in VALID_VIEWS:
            outcome = operator_support.fetch_outcome(url, f"TABLE {name}")
            if isinstance(outcome, str):
                violations.append(f"view {name}: {outcome}")
        backup_directory = cluster.directory.parent / "backup"
        result = operator_support.run_backup_tool("backup", cluster, backup_directory)
        if not (backup_directory / "SHA256SUMS").exists():
            violations.append(operator_support.get_last_line(result.stderr))
        return violations


support.run_reproduction(reproduce)
