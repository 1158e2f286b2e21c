"""A statement that was prepared before `raise-version` keeps its version 4 plan, so the feed still loses a moved row, and a trigger still fires twice.

Severity: loss
Trigger: rare use
Promise: O36, R1, F6; CHANGELOG.md: `raise-version` "activates cluster version 5, which some fixes need". No step closes the sessions.
Expected: after `raise-version` has returned, both halves of an UPDATE of the distribution column count as an update for `publish`, and a
    BEFORE trigger does not fire for a row that another part of its statement has changed.
Got: a statement that has run before the raise has both bugs of version 4 until some DDL commits, also on a new connection.
    Under publish = 'update, delete' the subscriber gets only a deletion, and loses the row.
Cause: src/sql/planner/row_changes.cc:132 and :320, and src/sql/planner/modification_nodes.cc:88, read GetActiveClusterVersion() while
    they plan, but a raise invalidates no cached plan.
Version 5 has neither bug, so the script also checks a result that changes with version 6: upper() under the collation C.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import archive_support
import feed_support
import support

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, customer_id int NOT NULL) DISTRIBUTE BY HASH (customer_id);
CREATE TABLE accounts (id int PRIMARY KEY, held_amount int);
CREATE TABLE holds (id int PRIMARY KEY, amount int, state text);
INSERT INTO orders VALUES (1, 7);
INSERT INTO accounts VALUES (1, 10);
INSERT INTO holds VALUES (1, 10, 'open');
CREATE FUNCTION release_hold() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE accounts SET held_amount = held_amount - OLD.amount; RETURN NEW; END $$;
CREATE TRIGGER release_hold BEFORE UPDATE ON holds FOR EACH ROW WHEN (OLD.state = 'open') EXECUTE FUNCTION release_hold();
CREATE PUBLICATION feed FOR TABLE orders WITH (publish = 'update, delete');
"""
STATEMENTS = ["UPDATE orders SET customer_id = 8 WHERE id = %s",
              """WITH expired AS (UPDATE holds SET state = 'expired' WHERE id = %s RETURNING id)
                 UPDATE holds SET state = 'canceled' WHERE id IN (SELECT id FROM expired)"""]
VERSION_DEPENDENT_QUERY = """SELECT upper(chr(233) COLLATE "C") = chr(233) FROM accounts"""


def execute_statements(connection, row_id):
    for statement in STATEMENTS:
        connection.execute(statement, (row_id,), prepare=True)


def reproduce(is_control):
    with archive_support.manage_new_cluster() as cluster:
        archive_support.create_cluster_of_version(cluster, 5)
        archive_support.start_nodes(cluster)
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        if not is_control:
            execute_statements(connection, row_id=0)  # No row has this ID.
            assert connection.execute(VERSION_DEPENDENT_QUERY, prepare=True).fetchone() == (False,)
        cluster.run_command("raise-version")
        execute_statements(connection, row_id=1)

        violations = []
        if connection.execute(VERSION_DEPENDENT_QUERY, prepare=True).fetchone() != (True,):
            violations.append("after raise-version, a prepared upper() ignores the collation C")
        changes = feed_support.Consumer(cluster.urls[0]).read_committed_changes(connection)
        if [change[0] for change in changes] != ["D", "I"]:
            violations.append(f"after raise-version, the feed sends an UPDATE of the distribution column as {changes}")
        held_amount = support.fetch_value(connection, "SELECT held_amount FROM accounts")
        if held_amount != 0:
            violations.append(f"after raise-version, the trigger leaves held_amount={held_amount}; expected 0")
        return violations


support.run_reproduction(reproduce)
