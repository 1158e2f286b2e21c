"""A batch job that truncates an outbox after each batch stalls the stream for a time that is quadratic in its size.

Severity: hang
Trigger: rare use
Promise: R1; docs/change-feed.md: a consumer follows the commits, and reads a backlog faster than it is written.
Expected: the subscriber has the 500,000 rows within 60 s, as it has if the job empties the outbox with DELETE.
Got: the transaction takes a few seconds, and the stream delivers nothing for minutes.
Cause: each TRUNCATE that is not sent is a round of ChangeDecoder, and each pass of each round reads all writes of the commit, also those to other tables.
Control: DELETE empties the outbox.
"""

import feed_support
import support

TABLES = "CREATE TABLE outbox (id int PRIMARY KEY); CREATE TABLE ledger (id int PRIMARY KEY)"


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster, feed_support.start_subscriber() as subscriber:
        connection = support.connect(cluster.urls[0])
        subscriber.connection.execute(TABLES)
        connection.execute(TABLES)
        connection.execute("CREATE PUBLICATION events FOR TABLE outbox WITH (publish = 'insert'); CREATE PUBLICATION feed FOR TABLE ledger")
        if error := subscriber.create_subscription(cluster.urls[0], "events, feed"):
            raise RuntimeError(error)
        connection.execute(f"""
            DO $$BEGIN FOR batch IN 1..1000 LOOP
                INSERT INTO ledger SELECT 500 * batch + id FROM generate_series(1, 500) id;
                INSERT INTO outbox VALUES (batch);
                {"DELETE FROM" if is_control else "TRUNCATE"} outbox;
            END LOOP; END$$""")
        difference = subscriber.find_difference(connection, "SELECT count(*) FROM ledger", timeout_s=60)
        return [difference] if difference else []


support.run_reproduction(reproduce)
