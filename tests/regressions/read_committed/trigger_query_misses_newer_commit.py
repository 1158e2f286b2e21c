"""At READ COMMITTED, a query of a trigger misses a commit that follows the start of its statement, also after it has locked the row.

Severity: wrong
Trigger: plain use
Promise: I2, I4
Expected: as in PostgreSQL, each query of a volatile function takes a snapshot, and the calling statement keeps its own.
Got: an account with a balance is closed, and a handler for foreign_key_violation finds no reference. A stable function after an
  advisory lock gives 40001, and so does a COPY whose trigger meets a newer version.
Cause: the queries of a function shared the snapshot of a statement that locks, and COPY could not run again.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import isolation_support
import sql_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, note text);
INSERT INTO accounts SELECT id, '' FROM generate_series(1, 9) id;
CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts, amount int);
CREATE TABLE results (id int PRIMARY KEY, value bigint);
CREATE FUNCTION wait_for_holder() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(1)';
CREATE FUNCTION get_stable_balance(account_id int) RETURNS bigint STABLE LANGUAGE sql
AS 'SELECT coalesce(sum(amount), 0) FROM entries WHERE account = account_id';
CREATE FUNCTION get_locked_balance(account_id int) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_sleep(1.5);
    PERFORM FROM accounts WHERE id = account_id FOR UPDATE;
    RETURN get_stable_balance(account_id);
END $$;
CREATE FUNCTION count_references(account_id int) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    PERFORM wait_for_holder();
    DELETE FROM accounts WHERE id = account_id;
    RETURN 0;
EXCEPTION WHEN foreign_key_violation THEN
    RETURN (SELECT count(*) FROM entries WHERE account = account_id);
END $$;
CREATE TABLE settings (id int PRIMARY KEY);
CREATE FUNCTION read_new_column() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN PERFORM wait_for_holder(); RETURN (SELECT max(amount) FROM settings); END $$;

CREATE TABLE payments (id int PRIMARY KEY, account int REFERENCES accounts, padding text);
CREATE FUNCTION mark_account() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET note = note || (SELECT count(*) FROM entries WHERE account = 9) WHERE id = 9;
    RETURN NULL;
END $$;
CREATE TRIGGER mark_account AFTER INSERT ON payments EXECUTE FUNCTION mark_account();
"""
LOCK = "SELECT wait_for_holder();"
# The holder's statements, the expression that the waiter inserts, and its expected value.
CASES = [
    ("INSERT INTO entries VALUES (1, 1, 5)", "get_locked_balance(1)", 5),
    (f"{LOCK} INSERT INTO entries VALUES (2, 2, 5)", "count_references(2)", 1),
    (f"{LOCK} INSERT INTO entries VALUES (3, 3, 5)", "length(pg_advisory_xact_lock(1)::text) + get_stable_balance(id)", 5),
    (f"{LOCK} ALTER TABLE settings ADD amount int; INSERT INTO settings VALUES (1, 7)", "read_new_column()", 7),
]
COPY_ROW_COUNT = 5000


def copy_payments(connection):
    with connection.cursor().copy("COPY payments FROM STDIN") as copy:
        for index in range(COPY_ROW_COUNT):
            copy.write_row((index, 8, f"{index:0100}"))


def check_timeout_under_savepoint(holder, waiter):
    """A timeout ends a nested statement and the statement that encloses it, and the transaction continues."""
    holder.execute("BEGIN; SELECT FROM accounts WHERE id = 7 FOR UPDATE")
    waiter.execute("BEGIN; SAVEPOINT start; SET statement_timeout = '2s'")
    outcome = sql_support.execute_statement(waiter, "INSERT INTO results VALUES (7, get_locked_balance(7))")
    holder.execute("COMMIT")
    later_outcome = sql_support.execute_statement(waiter, "ROLLBACK TO start; INSERT INTO results VALUES (7, 0); COMMIT")
    return [] if (outcome, later_outcome) == ("ERROR 57014", "COMMIT") else [f"a timeout gave {outcome}, and then {later_outcome}"]


def check_wait_for_rollback(holder, waiter):
    """A statement that cannot run again succeeds after it has waited for a holder that rolls back."""
    holder.execute("CREATE SEQUENCE numbers")
    holder.execute("BEGIN; SELECT FROM accounts WHERE id = 6 FOR UPDATE")
    with ThreadPoolExecutor(1) as executor:
        update = executor.submit(sql_support.execute_statement, waiter, "UPDATE accounts SET note = setval('numbers', 5) WHERE id + 0 = 6")
        time.sleep(isolation_support.LOCK_WAIT_S)
        holder.execute("ROLLBACK")
        outcome = update.result(30)
    return [] if outcome == "UPDATE 1" else [f"an UPDATE with setval() gave {outcome} after a rollback"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        holder, waiter = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA)
        for key, (holder_sql, expression, expected_value) in enumerate(CASES, 1):
            insertion = f"INSERT INTO results SELECT id, {expression} FROM generate_series({key}, {key}) id RETURNING value"
            waiter.execute("BEGIN")
            outcome = isolation_support.run_beside_holder(
                holder, holder_sql, lambda: sql_support.execute_statement(waiter, insertion), is_control)
            waiter.execute("COMMIT")
            if outcome != [str(expected_value)]:
                violations.append(f"{expression} gave {outcome}, expected {expected_value}")

        waiter.execute("SET work_mem = '64kB'")
        error = isolation_support.run_beside_holder(
            holder, "UPDATE accounts SET note = 'a' WHERE id = 9; INSERT INTO entries VALUES (9, 9, 1)",
            lambda: isolation_support.get_sql_state(lambda: copy_payments(waiter)), is_control)
        actual = holder.execute("""SELECT count(*), (SELECT note FROM accounts WHERE id = 9)
                                   FROM payments WHERE padding::int = id""").fetchone()
        if error or actual != (COPY_ROW_COUNT, "a1"):
            violations.append(f"COPY gave {error}; the row count and the note are {actual}, expected {(COPY_ROW_COUNT, 'a1')}")
        return violations + check_timeout_under_savepoint(holder, waiter) + check_wait_for_rollback(holder, waiter)


support.run_reproduction(reproduce)
