"""An autocommit INSERT never commits beside traffic, if its BEFORE trigger takes a busy advisory lock and then reads a table.

Severity: promise (starvation)
Trigger: plain use
Promise: G16, G28; docs/locks.md: "the automatic retry of a transaction keeps its advisory locks unless its commit has failed"
Expected: the retry inherits the lock and commits, as it does if the transaction itself locks and reads (the control).
Got: each attempt is granted the lock, fails because its snapshot misses the previous holder, and queues again. The client gets 40001 after 20 s.
The same happens for a deferred trigger, and for a function of an INSERT or a deferred foreign key that reads after the transaction's own lock.
Cause: RoutineFrame::SuspendEnclosingStatements() and TransactionBlock::Commit() call MakeInteractive(), after which the attempt is not whole, although it is
still retried. TransactionLocks::WaitForTables() (src/coordinator/transaction/transaction_locks.cc) reserves the locks only if IsWhole().
"""

import commit_support
import isolation_support
import support

SCHEMA = """
CREATE TABLE entries (account_id int, amount bigint);
CREATE TABLE payments (account_id int, amount bigint);
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE receipts (account_id int REFERENCES accounts INITIALLY DEFERRED);
INSERT INTO accounts VALUES (1);
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(NEW.account_id);
    IF (SELECT sum(amount) FROM entries WHERE account_id = NEW.account_id) + NEW.amount < 0 THEN RAISE 'overdraft'; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER check_balance BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION check_balance();
CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON payments INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance();
"""
LOCK = "SELECT pg_advisory_xact_lock(1)"
TRANSACTIONS = [
    "INSERT INTO entries VALUES (1, 10)",
    "INSERT INTO payments VALUES (1, 10)",
    f"TABLE accounts; {LOCK}; INSERT INTO receipts VALUES (1)",
]
CONTROL_TRANSACTION = f"TABLE accounts; {LOCK}; SELECT sum(amount) FROM entries; INSERT INTO entries VALUES (1, 10)"
DEPOSIT = "BEGIN; INSERT INTO entries VALUES (1, 1)"
MAX_TURN_COUNT = 8


def wait_for_waiters(connection, waiter_count, response):
    """Returns once waiter_count sessions wait for the lock, or the Future response is done."""
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    if not support.wait_until(lambda: response.done() or support.fetch_value(connection, query) == waiter_count):
        raise RuntimeError(f"{query} did not reach waiter_count={waiter_count}")


def check_transaction(url, text):
    """Keeps one deposit queued behind the transaction text. Returns a violation, or None."""
    observer, writer = support.connect(url), support.connect(url)
    holder, next_holder = (isolation_support.connect_at_level(url) for _ in range(2))
    holder.execute(DEPOSIT)
    response = commit_support.start_query_string(writer, text, delay_s=0)
    for _ in range(MAX_TURN_COUNT):
        wait_for_waiters(observer, 1, response)
        next_deposit = commit_support.start_query_string(next_holder, DEPOSIT, delay_s=0)
        wait_for_waiters(observer, 2, response)
        holder.execute("COMMIT")
        if message := next_deposit.result(timeout=30).message:
            raise RuntimeError(f"{DEPOSIT} gave {message}")
        holder, next_holder = next_holder, holder
        if response.done():
            break
    has_starved = not response.done()
    holder.execute("COMMIT")
    message = response.result(timeout=30).message
    if has_starved:
        return f"{text} has lost its turn at the lock {MAX_TURN_COUNT} times in a row"
    return message and f"{text} gave {message}; expected success"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(SCHEMA)
        violations = [check_transaction(cluster.urls[0], text) for text in ([CONTROL_TRANSACTION] if is_control else TRANSACTIONS)]
        return [violation for violation in violations if violation]


support.run_reproduction(reproduce)
