"""PostgreSQL's predefined roles and built-in trigger functions "do not exist" (42704, 42883), and such a role cannot be created either.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q2 and Q9 (what is not supported gives 0A000 with the feature's name)
Expected: success, as in PostgreSQL, or 0A000.
Got: 42704 'role "pg_monitor" does not exist', while CREATE ROLE pg_monitor gives 42939, so a schema that grants to it has no workaround.
42883 for a trigger that calls suppress_redundant_updates_trigger().
Cause: src/sql/ddl/roles.cc:72 knows no predefined role. src/sql/ddl/triggers.cc:85 searches only user-defined routines, without the list of
PostgreSQL's unsupported functions that a call consults.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg
from support import connect, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE ROLE statement_reader;
CREATE ROLE metrics_reader;
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
"""
# A statement, the built-in object that it names, and the control's object.
CASES = [
    ("GRANT SELECT ON accounts TO {}", "pg_monitor", "metrics_reader"),
    ("GRANT {} TO statement_reader", "pg_read_all_data", "metrics_reader"),
    ("CREATE TRIGGER skip BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION {}()", "suppress_redundant_updates_trigger", "keep_row"),
]


def reproduce(is_control):
    violations = []
    with start_cluster() as cluster:
        connection = connect(cluster.urls[0])
        connection.execute(SCHEMA)
        for template, builtin_name, control_name in CASES:
            statement = template.format(control_name if is_control else builtin_name)
            try:
                connection.execute(statement)
            except psycopg.Error as error:
                if error.sqlstate != "0A000":
                    violations.append(f"{statement} gave {error.sqlstate}: {error.diag.message_primary}")
    return violations


run_reproduction(reproduce)
