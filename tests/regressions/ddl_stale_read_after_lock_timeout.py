"""A transaction that repeats an advisory lock after a lock timeout misses the previous holder's commit, and overdraws an account.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G28
Expected: the read after the lock sees the previous holder's withdrawal or gets 40001; no balance is below 0.
Got: both withdrawals commit, and the balance is -100.
Cause: src/manager/global_lock_table.cc:37,52 keeps only the last release of a key, and skips it if it is the requester's own. If the
manager grants a request while its timeout is in flight, the session never reads the grant's changed_keys
(src/coordinator/transaction/transaction_locks.cc:156), but its release overwrites that of the previous holder.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import psycopg

import support
from ddl_support import execute_each, executor, open_sessions, try_execute

LOCK_TIMEOUT_MS = 30


def withdraw_after_lock(connection, account_id):
    lock = f"SELECT pg_advisory_xact_lock({account_id})"
    try:
        while try_execute(connection, lock) == "55P03":
            connection.execute("ROLLBACK TO before_lock")
        if support.fetch_value(connection, f"SELECT sum(amount) FROM entries WHERE account_id = {account_id}") >= 100:
            connection.execute(f"INSERT INTO entries VALUES ({account_id}, -100)")
        connection.execute("COMMIT")
    except (psycopg.errors.SerializationFailure, psycopg.errors.InFailedSqlTransaction):
        connection.execute("ROLLBACK")


def reproduce(is_control):
    with open_sessions() as (_, holder, waiter):
        holder.execute("CREATE TABLE entries (account_id int, amount int); INSERT INTO entries SELECT generate_series(0, 599), 100")
        waiter.execute(f"SET lock_timeout = {0 if is_control else LOCK_TIMEOUT_MS}")
        for account_id in range(200 if is_control else 600):
            execute_each(holder, "BEGIN", f"SELECT pg_advisory_xact_lock({account_id})", f"INSERT INTO entries VALUES ({account_id}, -100)")
            execute_each(waiter, "BEGIN", "SELECT count(*) FROM entries", "SAVEPOINT before_lock")
            withdrawal = executor.submit(withdraw_after_lock, waiter, account_id)
            # The holder commits between 3 ms before and 2 ms after the timeout.
            time.sleep((LOCK_TIMEOUT_MS - 3 + account_id % 50 / 10) / 1000)
            holder.execute("COMMIT")
            withdrawal.result(30)
            balance = support.fetch_value(holder, f"SELECT sum(amount) FROM entries WHERE account_id = {account_id}")
            if balance < 0:
                return [f"balance of account {account_id} is {balance}, expected 0"]
        return []


support.run_reproduction(reproduce)
