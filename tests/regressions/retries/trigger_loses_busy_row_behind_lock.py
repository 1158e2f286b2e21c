"""A whole transaction never commits beside traffic, if it takes a busy advisory lock, and its BEFORE trigger then updates a busy row.

Severity: promise (starvation)
Trigger: plain use, with a busy lock and a busy row
Promise: G16; docs/clients.md: in a whole transaction, "a conflict is then a wait and not a retry"
Expected: it commits after one wait for the lock and one for the row, as it does with the UPDATE outside a trigger (the control).
Got: each attempt gets the lock, conflicts on the row, and queues for the lock again. A deferred trigger and LOCK TABLE behave in the same way.
Cause: after MakeInteractive(), a changed row fails the attempt. DistributedTransaction::Retry() reserves that row but not the lock,
and TransactionLocks::SendRequest() releases the row when the next attempt queues for the lock.
"""

import commit_support
import isolation_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
INSERT INTO accounts VALUES (1, 0);
CREATE TABLE entries (account_id int, amount bigint);
CREATE FUNCTION add_to_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id;
    RETURN NEW;
END $$;
CREATE TRIGGER add_to_balance BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_to_balance();
"""
LOCK = "SELECT pg_advisory_xact_lock(1)"
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
LOCK_WAITER_QUERY = "SELECT count(*) FROM pg_locks WHERE NOT granted"
ROW_WAITER_QUERY = "SELECT count(DISTINCT waiter_xid) FROM snapshard_lock_waits"
MAX_TURN_COUNT = 8


def wait_for_count(connection, query, expected_count, response):
    """Returns once query gives expected_count, or the Future response is done."""
    if not support.wait_until(lambda: response.done() or support.fetch_value(connection, query) == expected_count):
        raise RuntimeError(f"{query} did not reach expected_count={expected_count}")


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        observer, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        observer.execute(SCHEMA)
        row_holder, lock_holder, next_lock_holder = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(3))
        lock_holder.execute(f"BEGIN; {LOCK}")
        text = f"{LOCK}; {UPDATE if is_control else 'INSERT INTO entries VALUES (1, 10)'}"
        response = commit_support.start_query_string(writer, text, delay_s=0)
        for _ in range(MAX_TURN_COUNT):
            wait_for_count(observer, LOCK_WAITER_QUERY, 1, response)
            if response.done():
                return [f"{text} gave {response.result().message}; expected success"] if response.result().sqlstate else []
            row_holder.execute(f"BEGIN; {UPDATE}")
            next_lock = commit_support.start_query_string(next_lock_holder, f"BEGIN; {LOCK}", delay_s=0)
            wait_for_count(observer, LOCK_WAITER_QUERY, 2, response)
            lock_holder.execute("COMMIT")
            wait_for_count(observer, ROW_WAITER_QUERY, 1, response)
            row_holder.execute("COMMIT")
            next_lock.result(timeout=30)
            lock_holder, next_lock_holder = next_lock_holder, lock_holder
        return [f"{text} has lost its turn at the lock and at the row {MAX_TURN_COUNT} times in a row"]


support.run_reproduction(reproduce)
