"""After a write to a table with a deferred trigger, a migration gets 55006 for GRANT, COMMENT, CREATE TRIGGER or a new table that references it.

Severity: promise
Trigger: plain use
Promise: Q1. docs/triggers.md lists no such difference, and docs/partitions.md only the creation of a partition.
Expected: as in PostgreSQL, which refuses only ALTER TABLE, CREATE INDEX, TRUNCATE and DROP TABLE, the migration commits and the trigger fires.
Got: 55006 'cannot change "legs" because it has pending trigger events'. Alembic, Django and Active Record run a migration in one transaction.
Cause: CheckDdlKeepsPendingKeys() refused any DDL after which the table's definition was another object. That included its grants,
comments, triggers and incoming foreign keys.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg
from sql_support import execute_statement
from support import connect, fetch_value, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE legs (id int PRIMARY KEY, amount int);
CREATE TABLE checked_legs (id int);
CREATE FUNCTION check_leg() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO checked_legs VALUES (NEW.id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER check_leg AFTER INSERT ON legs DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_leg()
"""
STATEMENTS = [
    "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC",
    "COMMENT ON COLUMN legs.amount IS 'In cents'",
    "CREATE TRIGGER check_change AFTER UPDATE ON legs FOR EACH ROW EXECUTE FUNCTION check_leg()",
    "CREATE TABLE attachments (leg_id int REFERENCES legs)",
    "DROP TABLE attachments",
    "DROP TRIGGER check_change ON legs",
    "CREATE POLICY everyone ON legs USING (true)",
    "CREATE PUBLICATION feed FOR TABLE legs",
]
REFUSED_STATEMENTS = ["TRUNCATE legs", "DROP TABLE legs", "ALTER TABLE legs DROP amount", "ALTER TABLE legs DISABLE TRIGGER check_leg"]


def reproduce(is_control):
    violations = []
    with start_cluster() as cluster:
        connection = connect(cluster.urls[0])
        connection.execute(SCHEMA)
        for index, statement in enumerate(STATEMENTS):
            try:
                with connection.transaction():
                    connection.execute("INSERT INTO legs VALUES (%s, 0)", [index])
                    if is_control:
                        connection.execute("SET CONSTRAINTS ALL IMMEDIATE")
                    connection.execute(statement)
            except psycopg.Error as error:
                violations.append(f"{statement[:40]} gave {error.sqlstate}: {error.diag.message_primary}")
                continue
            call_count = fetch_value(connection, "SELECT count(*) FROM checked_legs WHERE id = %s", [index])
            if call_count != 1:
                violations.append(f"after {statement[:40]}, the trigger fired {call_count} times, expected 1")
        for statement in REFUSED_STATEMENTS:
            if (result := execute_statement(connection, f"INSERT INTO legs VALUES (-1, 0); {statement}")) != "ERROR 55006":
                violations.append(f"{statement} gave {result}, expected 55006")
    return violations


run_reproduction(reproduce)
