"""Loaded into PostgreSQL, a pg_dump lacks a view that calls nextval() of a sequence whose name sorts after the view's.

Severity: promise
Trigger: plain use
Promise: C3
Expected: the dump creates the sequence before the view.
Got: CREATE VIEW comes first, and gives 42P01. The same holds for any other regclass literal in a view.
Cause: AddViewReferences() (src/sql/system_catalog/dependency_tables.cc) lists no pg_depend row for the relations of regclass literals.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operations_support
import operator_support
import support

QUERY = "SELECT number FROM next_ticket"


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            f"CREATE SEQUENCE {'counter' if is_control else 'ticket_numbers'}",
            f"CREATE VIEW next_ticket AS SELECT nextval('{'counter' if is_control else 'ticket_numbers'}') AS number"])
        errors = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        expected, actual = (operator_support.fetch_outcome(url, QUERY) for url in (cluster.urls[0], target_url))
    return errors + ([] if actual == expected else [f"in PostgreSQL, {QUERY} returns {actual}; expected {expected}"])


support.run_reproduction(reproduce)
