"""A deferred constraint check waits for a row without a bound, if lock_timeout was set after the transaction's last query.

Severity: hang
Trigger: plain use
Promise: C10, D12
Expected: 55P03 after 100 ms, from COMMIT and from SET CONSTRAINTS, as on PostgreSQL 15.
Got: Both wait until the row's holder ends. Here statement_timeout ends the wait with 57014 after 3 s.
Cause: src/coordinator/session/state/transaction_block.cc (RunPendingChecks) does not call SetLockTimeout(), so the
    checks use the value that the last query has passed to the transaction.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
INSERT INTO accounts VALUES (1);
"""
SET_TIMEOUT = "SET LOCAL lock_timeout = 100"
INSERT_ENTRY = "INSERT INTO entries VALUES (1, 1)"


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        holder, waiter = map(support.connect, cluster.urls)
        holder.execute(SETUP)
        holder.execute("BEGIN; SELECT id FROM accounts FOR UPDATE")
        waiter.execute("SET statement_timeout = 3000")
        for checking_statement in ("COMMIT", "SET CONSTRAINTS ALL IMMEDIATE"):
            waiter.execute("BEGIN")
            for statement in (SET_TIMEOUT, INSERT_ENTRY) if is_control else (INSERT_ENTRY, SET_TIMEOUT):
                waiter.execute(statement)
            result = sql_support.execute_statement(waiter, checking_statement)
            if result != "ERROR 55P03":
                violations.append(f"{checking_statement}: expected ERROR 55P03, got {result}")
            waiter.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
