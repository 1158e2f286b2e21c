"""After an upgrade from 0.1.0, a view that reads information_schema or pg_user reads another system view: it returns wrong rows or fails, and every backup fails.

Open: see the known issues in README.md.
Severity: wrong
Trigger: operator action
Promise: O24, Q1, O17
Expected: the views return what they returned in 0.1.0, and the backup that the changelog recommends after the upgrade succeeds.
Got: `SELECT count(*) FROM pg_user` counts the rows of pg_statio_all_tables; a view of information_schema.views lists the tables too; a view of
information_schema.columns returns no row; and `snapshard backup` exits with 1: "a restore would fail at view public.column_names".
Cause: src/sql/system_catalog/system_catalog.cc:70 numbers the system views by their position in kViews, and ViewReference::relation_id stores that
number. pg_statio_all_tables was inserted in the middle of the list, so the IDs of pg_user and of all 10 information_schema views moved by one.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support

VIEWS = {
    "user_count": "SELECT count(*) FROM pg_user",
    "view_names": "SELECT table_name FROM information_schema.views WHERE table_schema = 'public'",
    "column_names": "SELECT column_name FROM information_schema.columns WHERE table_name = 'accounts'",
}


def reproduce(is_control):
    with operator_support.start_released_cluster(is_control, group_count=1, coordinator_count=1) as cluster:
        def read_views():
            return {name: operator_support.fetch_outcome(cluster.urls[0], f"TABLE {name} ORDER BY 1") for name in VIEWS}

        operator_support.run_statements(
            cluster.urls[0], ["CREATE TABLE accounts (id int, balance bigint)"] + [f"CREATE VIEW {name} AS {query}" for name, query in VIEWS.items()])
        expected = read_views()
        operator_support.upgrade_cluster(cluster)
        violations = [f"view {name}: expected {expected[name]}, got {actual}" for name, actual in read_views().items() if actual != expected[name]]
        result = operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup")
        return violations + ([f"backup: {operator_support.get_last_line(result.stderr)}"] if result.returncode != 0 else [])


support.run_reproduction(reproduce)
