"""The coordinator crashes if an event trigger or a TRUNCATE trigger writes a new table that has a deferred foreign key or trigger.

Open: see the known issues in README.md.
Severity: crash
Trigger: rare use
Promise: triggers.md: "A trigger runs a PL/pgSQL function on the coordinator, in the writer's transaction"; L14
Expected: the statement succeeds, as in PostgreSQL.
Got: SIGSEGV in CheckDdlKeepsPendingKeys(). The TRUNCATE case needs no superuser.
Cause: utility_statements.cc:366 compares the catalogs before and after the DDL for all pending checks, including those that the DDL's own
  triggers have added. Their table is not in `before`, and deferred_constraints.cc:119 and :126 dereference the null result.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import memory_support
import support

NEW_TABLE = "CREATE TABLE journal (id int PRIMARY KEY, parent_id int REFERENCES journal {mode})"
TRUNCATE_TRIGGER = """
CREATE TABLE staging (id int PRIMARY KEY);
CREATE FUNCTION start_journal() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN {new_table}; INSERT INTO journal VALUES (1, 1); RETURN NULL; END $$;
CREATE TRIGGER start_journal AFTER TRUNCATE ON staging EXECUTE FUNCTION start_journal();
"""
EVENT_TRIGGER = """
CREATE FUNCTION add_root_row() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN EXECUTE format('INSERT INTO %s VALUES (1, 1)', (SELECT object_identity FROM pg_event_trigger_ddl_commands() LIMIT 1)); END $$;
CREATE EVENT TRIGGER add_root_row ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION add_root_row();
"""


def reproduce(is_control):
    new_table = NEW_TABLE.format(mode="" if is_control else "DEFERRABLE INITIALLY DEFERRED")
    cases = {"TRUNCATE trigger": [TRUNCATE_TRIGGER.format(new_table=new_table), "TRUNCATE staging"],
             "event trigger": ["DROP TABLE IF EXISTS journal", EVENT_TRIGGER, new_table]}
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return [violation for name, statements in cases.items()
                for violation in memory_support.check_statements(cluster, name, [(statement, "00000") for statement in statements])]


support.run_reproduction(reproduce)
