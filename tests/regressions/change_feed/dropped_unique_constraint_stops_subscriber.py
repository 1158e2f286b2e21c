"""A transaction that exchanges unique values and drops that constraint stops a subscriber that still has it.

Severity: needless failure
Trigger: rare use
Promise: R1; src/changelog/README.md: each prefix of a transaction's changes keeps every unique key.
Expected: the subscriber applies the transaction, as it does from PostgreSQL 15, because each statement keeps the constraint.
Got: the two net updates, of which the first is a duplicate key for ever.
Cause: ChangeDecoder split updates only for the unique indexes at the commit, and a write logged only the old keys of the indexes at its statement.
Control: the constraint stays.
"""

import feed_support
import support

CREATE = "CREATE TABLE {0} (id int PRIMARY KEY, seat int CONSTRAINT {0}_seat UNIQUE)"
EXCHANGE = "UPDATE {0} SET seat = 0 WHERE id = 1; UPDATE {0} SET seat = 1 WHERE id = 2; UPDATE {0} SET seat = 2 WHERE id = 1"
DROP = "ALTER TABLE {0} DROP CONSTRAINT {0}_seat"
CASES = {"dropped_later": [EXCHANGE, DROP], "dropped_earlier": [DROP, EXCHANGE],
         "added_again": [DROP, EXCHANGE, "ALTER TABLE {0} ADD UNIQUE (seat)"]}


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster, feed_support.start_subscriber() as subscriber:
        connection = support.connect(cluster.urls[0])
        for name in CASES:
            subscriber.connection.execute(CREATE.format(name))
            connection.execute(f"{CREATE.format(name)}; INSERT INTO {name} VALUES (1, 1), (2, 2)")
        connection.execute("CREATE PUBLICATION feed FOR ALL TABLES")
        if error := subscriber.create_subscription(cluster.urls[0]):
            raise RuntimeError(error)
        for name, statements in CASES.items():
            connection.execute("; ".join(["BEGIN", *([EXCHANGE] if is_control else statements), "COMMIT"]).format(name))
            if difference := subscriber.find_difference(connection, f"SELECT * FROM {name} ORDER BY id"):
                return [f"{name}: {difference}"]
        return []


support.run_reproduction(reproduce)
