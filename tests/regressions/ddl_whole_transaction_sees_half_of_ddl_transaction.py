"""An autocommit UPDATE that waits for a row uses the holder's new row with the view that the holder has replaced, and stores a wrong balance.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P2, D1, C15
Expected: one transaction converts a balance of 10 and a fee of 1 to cents, so the balance after the fee is 900, or the UPDATE gets 40001.
Got: 999, which neither order of the two transactions gives.
Cause: the whole transaction accepts the newer row and keeps its old catalog. src/coordinator/transaction/distributed_transaction.cc:272-273
has the manager check the whole catalog only if the start was provisional or a system table was read. Otherwise it checks only the
accessed tables, and no view or schema. ALTER SCHEMA ... RENAME in place of the view gives 999 too.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions() as (_, migration, writer):
        migration.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 10);"
                          f"CREATE {'TABLE' if is_control else 'VIEW'} fees AS SELECT 1 AS fee")
        execute_each(migration, "BEGIN", "UPDATE fees SET fee = 100" if is_control else "CREATE OR REPLACE VIEW fees AS SELECT 100 AS fee",
                     "UPDATE accounts SET balance = balance * 100")
        time.sleep(1)  # An idle event loop has no prefetched IDs, so the UPDATE does not start provisionally.
        update = start_statements(writer, "UPDATE accounts SET balance = balance - (SELECT fee FROM fees) WHERE id = 1")
        migration.execute("COMMIT")
        expected = 1000 if update.result(30) else 900
        balance = support.fetch_value(migration, "SELECT balance FROM accounts")
        return [] if balance == expected else [f"balance is {balance}, expected {expected}"]


support.run_reproduction(reproduce)
