"""Loaded into PostgreSQL, a view that groups by a primary key returns NULLs if a scalar subquery selects a column of a domain.

Severity: wrong (psql prints an error)
Trigger: plain use. A scalar subquery, GREATEST or COLLATE over a domain is an output of such a view.
Promise: C3
Expected: the views return the same rows in PostgreSQL 15.
Got: "cannot change data type of view column", and PostgreSQL keeps the placeholder that pg_dump has created.
Cause: the catalog gives these view columns the domain's base type, while PostgreSQL derives the domain.
Repeats: every run, also on 5a984fe and 45c4b11. The control uses the base type.
"""

import operations_support
import operator_support
import support

EXPRESSIONS = ['(SELECT code FROM accounts LIMIT 1)', 'greatest(code, code)', 'code COLLATE "C"']


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            "CREATE DOMAIN currency AS text",
            f"CREATE TABLE accounts (id int PRIMARY KEY, note text, code {'text' if is_control else 'currency'})",
            "INSERT INTO accounts VALUES (1, 'a', 'eur')",
            *(f"CREATE VIEW v{index} AS SELECT note, {expression} AS label FROM accounts GROUP BY id"
              for index, expression in enumerate(EXPRESSIONS))])
        violations = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        for name in [f"v{index}" for index in range(len(EXPRESSIONS))]:
            expected, actual = (operator_support.fetch_outcome(url, f"TABLE {name}") for url in (cluster.urls[0], target_url))
            if actual != expected:
                violations.append(f"{name}: expected {expected}, got {actual}")
    return violations


support.run_reproduction(reproduce)
