"""Loaded into PostgreSQL, a dumped view that groups by a primary key and returns a collated expression returns one row of NULLs.

Severity: wrong (psql prints an error; docs/clients.md states this limit)
Trigger: plain use
Promise: C3
Expected: the view returns the same rows in PostgreSQL 15.
Got: pg_dump creates a placeholder view of NULLs, and its CREATE OR REPLACE VIEW gives "cannot change collation of view column".
Cause: FindCollation() (src/sql/binder/binder.cc) knows the collation only of a plain column, so the placeholder has no COLLATE.
Repeats: every run.
"""

import operations_support
import operator_support
import support


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            f'''CREATE TABLE accounts (id int PRIMARY KEY, currency text {'' if is_control else 'COLLATE "C"'})''',
            "INSERT INTO accounts VALUES (1, 'EUR')",
            "CREATE VIEW codes AS SELECT lower(currency), count(*) FROM accounts GROUP BY id"])
        errors = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        expected, actual = (operator_support.fetch_outcome(url, "TABLE codes") for url in (cluster.urls[0], target_url))
    return errors + ([] if actual == expected else [f"expected {expected}, got {actual}"])


support.run_reproduction(reproduce)
