"""At READ COMMITTED, a deferred trigger does not fire if it is created during the last statement, whose trigger then writes its table.

Severity: wrong
Trigger: rare use
Promise: I1, D2
Expected: as in PostgreSQL, the deferred trigger rejects the row at COMMIT.
Got: the row commits.
Cause: FirePendingTriggers() searched the calling statement's older catalog, and treated the trigger as dropped.
Repeats: 3 of 3 runs.
"""

from concurrent.futures import ThreadPoolExecutor

import isolation_support
import sql_support
import support

SCHEMA = """
CREATE TABLE batches (id int PRIMARY KEY);
CREATE TABLE payments (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY);
CREATE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_advisory_xact_lock(1); INSERT INTO entries VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER add_entry AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION add_entry();
CREATE FUNCTION add_payment() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO payments VALUES (NEW.id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER add_payment AFTER INSERT ON batches INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_payment();
"""
DDL = """
CREATE FUNCTION reject_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE check_violation; END $$;
CREATE CONSTRAINT TRIGGER reject_entry AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION reject_entry();
"""
# The table of the INSERT, and the allowed outcomes of the COMMIT. With `batches`, the DDL commits during the COMMIT.
CASES = [("payments", ["ERROR 23514"]), ("batches", ["ERROR 23514", "ERROR 40001"])]
WAITER_COUNT_QUERY = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"


def commit_insertion(connection, table, key):
    connection.execute("BEGIN")
    connection.execute(f"INSERT INTO {table} VALUES ({key})")
    return sql_support.execute_statement(connection, "COMMIT")


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        holder, writer = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA)
        for key, (table, expected_outcomes) in enumerate(CASES):
            holder.execute("SELECT pg_advisory_lock(1)")
            if is_control:
                holder.execute(DDL)
            commit = executor.submit(commit_insertion, writer, table, key)
            assert support.wait_until(lambda: support.fetch_value(holder, WAITER_COUNT_QUERY) == 1)
            if not is_control:
                holder.execute(DDL)
            holder.execute("SELECT pg_advisory_unlock(1)")
            if (outcome := commit.result(30)) not in expected_outcomes:
                violations.append(f"the COMMIT of an INSERT into {table} gave {outcome}, expected one of {expected_outcomes}")
            holder.execute("DROP TRIGGER reject_entry ON entries; DROP FUNCTION reject_entry")
    return violations


support.run_reproduction(reproduce)
