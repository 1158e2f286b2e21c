"""Loaded into PostgreSQL, a dumped view that groups by a primary key and has the alias of a join returns one row of NULLs.

Severity: wrong (psql prints an error)
Trigger: ADD COLUMN or RENAME COLUMN after CREATE VIEW
Promise: C3
Expected: the view returns the same rows in PostgreSQL 15.
Got: PostgreSQL gives 42803, and keeps the placeholder that pg_dump has created.
Cause: FormatViewQuery() (src/sql/binder/view_format.cc) hides the later columns by a subquery, which has no primary key.
Repeats: every run.
"""

import operations_support
import operator_support
import support

VIEWS = {
    "join_alias": "SELECT balance FROM (accounts JOIN (SELECT 1 AS id) s USING (id)) j GROUP BY j.id",
    "table_query": "SELECT balance FROM accounts WHERE EXISTS (TABLE accounts) GROUP BY id",
    "record_field": "SELECT *, (ROW(balance, 1)).f1 FROM accounts GROUP BY id",
}


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
            "INSERT INTO accounts VALUES (1, 5)",
            *(f"CREATE VIEW {name} AS {query}" for name, query in VIEWS.items()),
            "SELECT" if is_control else "ALTER TABLE accounts ADD COLUMN note text"])
        violations = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        for name in VIEWS:
            expected, actual = (operator_support.fetch_outcome(url, f"TABLE {name}") for url in (cluster.urls[0], target_url))
            if actual != expected:
                violations.append(f"{name}: expected {expected}, got {actual}")
    return violations


support.run_reproduction(reproduce)
