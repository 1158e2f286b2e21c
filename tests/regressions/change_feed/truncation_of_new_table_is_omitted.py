"""The TRUNCATE of a table that its transaction has created is still omitted if an earlier transaction dropped the table of that name, or its schema is new.

Severity: wrong
Trigger: rare use
Promise: R1, R3
Expected: the subscriber has only the new row, as with a PostgreSQL 15 publisher.
Got: the subscriber keeps the rows of the dropped table.
Cause: AddIntermediateTable() (src/coordinator/session/replication/stream_routes.cc) sends the truncation of a new table only if the catalog
    directly before the commit has its name, under the same schema ID. A subscriber keeps a table after any number of commits without it.
Control: a COMMIT precedes the TRUNCATE.
"""

import feed_support
import support

SCHEMA_REMOVALS = {"dropped_earlier": ["DROP TABLE dropped_earlier.entries", "BEGIN"],
                   "new_schema": ["BEGIN", "DROP SCHEMA new_schema CASCADE", "CREATE SCHEMA new_schema"]}


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster, feed_support.start_subscriber() as subscriber:
        publisher = support.connect(cluster.urls[0])
        for schema in SCHEMA_REMOVALS:
            for connection in (publisher, subscriber.connection):
                connection.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.entries (id int PRIMARY KEY)")
            publisher.execute(f"INSERT INTO {schema}.entries VALUES (1), (2)")
        publisher.execute("CREATE PUBLICATION feed FOR ALL TABLES")
        if error := subscriber.create_subscription(cluster.urls[0]):
            raise RuntimeError(error)
        violations = []
        for schema, statements in SCHEMA_REMOVALS.items():
            for statement in [*statements, f"CREATE TABLE {schema}.entries (id int PRIMARY KEY)", *(["COMMIT", "BEGIN"] if is_control else []),
                              f"TRUNCATE {schema}.entries", f"INSERT INTO {schema}.entries VALUES (3)", "COMMIT"]:
                publisher.execute(statement)
            if difference := subscriber.find_difference(publisher, f"SELECT id FROM {schema}.entries ORDER BY id"):
                violations.append(f"{schema}: {difference}")
        return violations


support.run_reproduction(reproduce)
