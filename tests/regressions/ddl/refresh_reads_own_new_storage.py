"""REFRESH of a materialized view that reads its previous rows through a view sees none of them, and so discards its accumulated history.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: F10, Q1
Expected: as in PostgreSQL 15, the query reads the rows from before the refresh. An error that changes nothing would also be right.
Got: the refresh succeeds, and has only the rows of the other table.
Cause: src/sql/ddl/materialized_views.cc:41-43. ReplaceStorage() and StoreTable() precede FillMaterializedView(), which binds the query under
    the new catalog, so the scan reads the new, empty storage. PlanRewrite() keeps the old definition for its scan.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions


def reproduce(is_control):
    with open_sessions(1) as (_, connection):
        execute_each(connection, "CREATE TABLE today (day int, total int)", "INSERT INTO today VALUES (1, 100)",
                     "CREATE VIEW all_days AS SELECT * FROM today", "CREATE MATERIALIZED VIEW history AS SELECT * FROM all_days",
                     "CREATE TABLE history_copy AS SELECT * FROM history")
        previous_rows = "history_copy" if is_control else "history"
        execute_each(connection, f"CREATE OR REPLACE VIEW all_days AS SELECT * FROM today UNION SELECT * FROM {previous_rows}",
                     "UPDATE today SET day = 2, total = 200")
        try:
            connection.execute("REFRESH MATERIALIZED VIEW history")
            expected = [(1, 100), (2, 200)]
        except support.psycopg.errors.FeatureNotSupported:
            expected = [(1, 100)]
        rows = connection.execute("SELECT * FROM history ORDER BY day").fetchall()
        return [] if rows == expected else [f"the materialized view has {rows}; expected {expected}"]


support.run_reproduction(reproduce)
