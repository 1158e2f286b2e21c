"""At READ COMMITTED, a write gives 40001 if its trigger or function waits for an advisory lock or a LOCK TABLE, and then reads a table.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: I4; functions.md: such a function "shares that statement's snapshot, and is repeated with it"
Expected: as in PostgreSQL, the second insertion waits, sees the first one and commits. The same trigger with FOR UPDATE does so.
Got: 40001 "due to a change between the transaction's snapshot and its lock", whenever two transactions meet at the lock.
  No row of read-committed.md's "Errors that remain" covers it, and an application at this level has no retry loop.
Cause: src/coordinator/transaction/transaction_locks.cc:118 fails the read, because a function within a run keeps the statement's snapshot.
  read_committed_statement.cc:53 repeats a run after 40001 only for a contended row or a changed catalog, so RepetitionPolicy accepts this one.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

SCHEMA = """
CREATE FUNCTION get_next_number(tenant_id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(tenant_id);
    RETURN (SELECT coalesce(max(number), 0) + 1 FROM invoices WHERE tenant = tenant_id);
END $$;
CREATE TABLE invoices (id int PRIMARY KEY, tenant int, number int);
CREATE TABLE entries (id int PRIMARY KEY, account int, amount int);
CREATE FUNCTION check_limit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(NEW.account);
    IF (SELECT sum(amount) FROM entries WHERE account = NEW.account) > 100 THEN RAISE 'the limit of 100 is exceeded'; END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER check_limit AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION check_limit();
CREATE TABLE events (id int PRIMARY KEY);
CREATE TABLE event_log (earlier_count bigint);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO event_log SELECT count(*) FROM event_log; RETURN NULL; END $$;
CREATE TRIGGER log_event AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION log_event();
"""
# The holder's first statement, the insertion of the row with a given ID, the query for the result, and its expected value.
CASES = [
    ("", "INSERT INTO entries VALUES ({}, 7, 30)", "SELECT sum(amount) FROM entries", 60),
    ("", "INSERT INTO invoices VALUES ({}, 7, get_next_number(7))", "SELECT max(number) FROM invoices", 2),
    ("LOCK TABLE event_log;", "INSERT INTO events VALUES ({})", "SELECT max(earlier_count) FROM event_log", 1),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        holder, waiter = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA)
        for lock_sql, insertion, query, expected_value in CASES:
            waiter.execute("BEGIN")
            error = isolation_support.run_beside_holder(
                holder, lock_sql + insertion.format(1),
                lambda: isolation_support.get_sql_state(lambda: waiter.execute(insertion.format(2))), is_control)
            waiter.execute("COMMIT")
            value = support.fetch_value(holder, query)
            if error or value != expected_value:
                violations.append(f"{insertion.format(2)} gave {error}; {query} is {value}, expected {expected_value}")
    return violations


support.run_reproduction(reproduce)
