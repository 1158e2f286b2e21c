"""After a row lock has waited for LOCK TABLE, an INSERT that checks the balance misses the holder's commit and overdraws the account.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G28, G9 (docs/locks.md: a read after a write or a row lock that LOCK TABLE has excluded gives 40001)
Expected: 40001, as when the balance is read by a separate SELECT; the balance is 0.
Got: both withdrawals commit, and the balance is -100.
Cause: src/coordinator/transaction/transaction_locks.cc:54 skips the check for any table that the statement also writes or locks.
TableAccessSet::Add() (src/txn/table_access.h:42) merges the unlocked scan and the INSERT into one access.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions() as (_, holder, waiter):
        holder.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);"
                       "CREATE TABLE entries (amount int); INSERT INTO entries VALUES (100)")
        execute_each(waiter, "BEGIN", "SELECT count(*) FROM accounts")
        execute_each(holder, "BEGIN", "LOCK TABLE accounts IN EXCLUSIVE MODE", "INSERT INTO entries VALUES (-100)")
        withdrawal = start_statements(waiter, "SELECT * FROM accounts WHERE id = 1 FOR UPDATE",
                                      *(["SELECT sum(amount) FROM entries"] if is_control else []),
                                      "INSERT INTO entries SELECT -100 WHERE (SELECT sum(amount) FROM entries) >= 100", "COMMIT")
        holder.execute("COMMIT")
        print("SQLSTATE of the waiter:", withdrawal.result(30))
        balance = support.fetch_value(holder, "SELECT sum(amount) FROM entries")
        return [] if balance == 0 else [f"balance is {balance}, expected 0"]


support.run_reproduction(reproduce)
