"""INSERT ... ON CONFLICT computes the key of a partial global index for a row that its predicate excludes.

Severity: needless failure
Trigger: plain use
Promise: docs/sql.md: partial and expression indexes and ON CONFLICT work as in PostgreSQL.
Expected: the row is inserted, as without ON CONFLICT and in PostgreSQL 15.
Got: 22P02 from the key's cast, for every such row.
Cause: ConflictHandler::AddConflictSearch() routes each row by GetRowRoute(), which evaluates the first key without the index's predicate.
Control: the statements have no ON CONFLICT.
"""

import support
from commit_support import run_query_string

CLAUSES = ["ON CONFLICT DO NOTHING", "ON CONFLICT ((reference::int)) WHERE kind = 'order' DO UPDATE SET reference = excluded.reference"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE events (id int PRIMARY KEY, kind text, reference text)")
        connection.execute("CREATE UNIQUE INDEX ON events ((reference::int)) WHERE kind = 'order'")
        for event_id, clause in enumerate(CLAUSES):
            statement = f"INSERT INTO events VALUES ({event_id}, 'note', 'abc') {'' if is_control else clause}"
            response = run_query_string(connection, statement)
            if response.sqlstate:
                violations.append(f"{statement}: {response.sqlstate}: {response.message}")
    return violations


support.run_reproduction(reproduce)
