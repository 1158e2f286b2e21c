"""Loaded into PostgreSQL, a dumped view that groups by a primary key and has ROW(t.*) returns one row of NULLs.

Severity: wrong (psql prints an error)
Trigger: ADD COLUMN or RENAME COLUMN after CREATE VIEW
Promise: C3
Expected: the view returns the same rows in PostgreSQL 15.
Got: PostgreSQL gives 42803, and keeps the placeholder that pg_dump has created.
Cause: IsReplaceableStar() (src/sql/parser/tokens.cc) refused this star, so the dump had a subquery, which has no primary key, in place of the table.
Repeats: every run.
"""

import operations_support
import operator_support
import support

VIEWS = {
    "totals": "SELECT ROW(a.*)::text, count(*) FROM accounts a GROUP BY id",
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
