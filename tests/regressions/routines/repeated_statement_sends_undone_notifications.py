"""At READ COMMITTED, listeners get the notifications of a statement's undone run, for changes that were never committed.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: F13, I3 ("It finishes, is undone, and runs again")
Expected: as in PostgreSQL, one notification for each row version that the transaction has committed.
Got: also "order 2 is shipped" for an order that was canceled and is never shipped, and a balance of 90 that no row ever had.
Cause: src/coordinator/session/state/statement_snapshots.cc:66 (RunRepeatably) saves and restores the variables and the pending checks
  of a repeated run, but not channel_commands_, as a savepoint does. pg_notify() does not call PreventRetry() either.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import isolation_support
import support

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, state text);
INSERT INTO orders VALUES (1, 'paid'), (2, 'paid');
CREATE FUNCTION notify_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_notify('events', format('order %s is %s', NEW.id, NEW.state)); RETURN NEW; END $$;
CREATE TABLE accounts (id int PRIMARY KEY, name text, balance int);
INSERT INTO accounts VALUES (1, 'a', 100);
CREATE FUNCTION notify_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_notify('events', format('balance %s', NEW.balance)); RETURN NULL; END $$;
CREATE TRIGGER notify_order AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION notify_order();
CREATE TRIGGER notify_balance AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION notify_balance();
"""
# The holder's statement, the waiter's statement, and the expected payloads of both.
CASES = [
    ("UPDATE orders SET state = 'canceled' WHERE id = 2", "UPDATE orders SET state = 'shipped' WHERE state = 'paid'",
     ["order 1 is shipped", "order 2 is canceled"]),
    ("UPDATE accounts SET balance = balance - 50 WHERE id = 1", "UPDATE accounts SET balance = balance - 10 WHERE name = 'a'",
     ["balance 40", "balance 50"]),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        holder, waiter, listener = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(3))
        holder.execute(SCHEMA)
        payloads = []
        listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
        listener.execute("LISTEN events")
        for holder_sql, waiter_sql, expected_payloads in CASES:
            payloads.clear()
            isolation_support.run_beside_holder(holder, holder_sql, lambda: waiter.execute(f"BEGIN; {waiter_sql}"), is_control)
            waiter.execute("COMMIT")
            time.sleep(0.5)
            listener.execute("SELECT 1")
            if sorted(payloads) != expected_payloads:
                violations.append(f"{waiter_sql}: got the notifications {sorted(payloads)}, expected {expected_payloads}")
    return violations


support.run_reproduction(reproduce)
