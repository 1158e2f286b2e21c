"""A statement that takes an advisory lock and then reads a table misses the previous holder's commit, and overdraws an account.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G28 (PostgreSQL makes no such promise)
Expected: the read sees the holder's withdrawal, or the statement gets 40001 or is retried; the balance is 0.
Got: both withdrawals commit, and the balance is -100.
Cause: src/sql/executor/execution.cc:61-70 checks a statement's accesses only before it starts. The any_change_version that its own
lock sets (src/coordinator/transaction/transaction_locks.cc:169-173) is checked neither by its later scans nor by the commit.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements

WITHDRAWAL = """
    WITH locked AS MATERIALIZED (SELECT 42 AS id, pg_advisory_xact_lock(42))
    INSERT INTO entries SELECT id, -100 FROM locked WHERE (SELECT sum(amount) FROM entries WHERE account_id = locked.id) >= 100"""


def reproduce(is_control):
    with open_sessions() as (_, holder, waiter):
        holder.execute("CREATE TABLE entries (account_id int, amount int); INSERT INTO entries VALUES (42, 100)")
        execute_each(holder, "BEGIN", WITHDRAWAL)
        withdrawal = start_statements(waiter, ("SELECT pg_advisory_xact_lock(42);" if is_control else "") + WITHDRAWAL)
        holder.execute("COMMIT")
        withdrawal.result(30)
        balance = support.fetch_value(holder, "SELECT sum(amount) FROM entries")
        return [] if balance == 0 else [f"balance is {balance}, expected 0"]


support.run_reproduction(reproduce)
