"""At READ COMMITTED, COMMIT gives 40001 if a deferred trigger is created while it runs other deferred triggers, whose writes then reach that trigger's table.

Severity: promise
Trigger: rare use
Promise: I4
Expected: the new trigger fires, and the COMMIT succeeds.
Got: 40001. It is a regression: 3f5e11b6 commits.
Cause: FirePendingTriggers() kept the catalog with which the COMMIT began, and it lacked the event's trigger.
"""

from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support
from sql_support import execute_statement

SCHEMA = """
CREATE TABLE batches (id int PRIMARY KEY);
CREATE TABLE payments (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY);
CREATE TABLE accepted_entries (id int);
CREATE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_advisory_xact_lock(1); INSERT INTO entries VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER add_entry AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION add_entry();
CREATE FUNCTION add_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO payments VALUES (NEW.id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER add_payment AFTER INSERT ON batches INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_payment();
"""
DDL = """
CREATE FUNCTION accept_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO accepted_entries VALUES (NEW.id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER accept_entry AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION accept_entry();
"""
WAITER_COUNT_QUERY = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"


def check_statement(statement, is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        holder, writer = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA + DDL if is_control else SCHEMA)
        holder.execute("SELECT pg_advisory_lock(1)")
        writer.execute("BEGIN")
        writer.execute("INSERT INTO batches VALUES (1)")
        commit = executor.submit(execute_statement, writer, statement)
        assert support.wait_until(lambda: support.fetch_value(holder, WAITER_COUNT_QUERY) == 1)
        if not is_control:
            holder.execute(DDL)
        holder.execute("SELECT pg_advisory_unlock(1)")
        result = commit.result(30)
        outcome = (result, execute_statement(writer, "TABLE accepted_entries"))
    return [] if outcome == ("COMMIT", ["1"]) else [f"{statement} and the new trigger's table gave {outcome}"]


def reproduce(is_control):
    return check_statement("COMMIT", is_control) + check_statement("SET CONSTRAINTS ALL IMMEDIATE; COMMIT", is_control)


support.run_reproduction(reproduce)
