"""After a table was replaced under its name, two transactions hold LOCK TABLE on that name at once, and overdraw an account.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G25, G26, G28
Expected: the second LOCK TABLE waits, as in PostgreSQL, or gets 40001; the balance is 0.
Got: both are granted, both withdrawals commit, and the balance is -100.
Cause: after the first query, src/coordinator/session/statement/lock_statements.cc:138-153 resolves the name in the snapshot's
catalog and locks the dropped table's ID. Nothing compares a locked table with the current catalog.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions() as (_, first, second):
        withdrawal = "INSERT INTO entries SELECT -100 WHERE (SELECT sum(amount) FROM entries) >= 100"
        first.execute("CREATE TABLE accounts (id int); CREATE TABLE entries (amount int); INSERT INTO entries VALUES (100)")
        execute_each(second, "BEGIN", "SELECT current_schema()")
        if not is_control:
            first.execute("CREATE TABLE copied AS TABLE accounts; DROP TABLE accounts; ALTER TABLE copied RENAME TO accounts")
        execute_each(first, "BEGIN", "LOCK TABLE accounts", withdrawal)
        second_withdrawal = start_statements(second, "LOCK TABLE accounts", withdrawal, "COMMIT")
        first.execute("COMMIT")
        second_withdrawal.result(30)
        balance = support.fetch_value(first, "SELECT sum(amount) FROM entries")
        return [] if balance == 0 else [f"balance is {balance}, expected 0"]


support.run_reproduction(reproduce)
