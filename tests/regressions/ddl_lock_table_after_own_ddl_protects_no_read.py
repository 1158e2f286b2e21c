"""A LOCK TABLE that follows the transaction's own DDL on that table is not recorded, so the next locker misses its commit and overdraws an account.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G28
Expected: both transactions run LOCK TABLE accounts, so the second sees the first's withdrawal or gets 40001; the balance is 0.
Got: both withdrawals commit, and the balance is -100.
Cause: src/coordinator/transaction/transaction_locks.cc:111-114 drops a request whose key and mode are held, although the DDL's lock
lacks protects_all_reads, so src/manager/global_lock_table.cc:129 records no release. DDL before the waiter's LOCK TABLE gives a
stale read too.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support
from ddl_support import execute_each, open_sessions


def withdraw(connection):
    try:
        connection.execute("LOCK TABLE accounts")
        if support.fetch_value(connection, "SELECT sum(amount) FROM entries") >= 100:
            connection.execute("INSERT INTO entries VALUES (-100)")
        connection.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        connection.execute("ROLLBACK")


def reproduce(is_control):
    with open_sessions() as (_, first, second):
        first.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE entries (amount int); INSERT INTO entries VALUES (100)")
        execute_each(second, "BEGIN", "SELECT count(*) FROM accounts")
        execute_each(first, "BEGIN", *([] if is_control else ["COMMENT ON TABLE accounts IS 'closed'"]))
        withdraw(first)
        withdraw(second)
        balance = support.fetch_value(first, "SELECT sum(amount) FROM entries")
        return [] if balance == 0 else [f"balance is {balance}, expected 0"]


support.run_reproduction(reproduce)
