"""FOR UPDATE with a fetch size returns a row that is not locked, if a savepoint was rolled back before the fetch.

Severity: wrong (a regression of 70f4ab0; before it, only SKIP LOCKED locked on demand)
Trigger: plain use
Promise: G24, G9, Q1
Expected: each fetched row is locked, so NOWAIT in another session gives 55P03, as with PostgreSQL 15 and 0dd6aaf.
Got: the other session locks the row too.
Cause: the operator of a correlated subquery in the select list reads ahead of the row limit. The additional rows are locked
    under the command of that fetch (lock_command_id in src/sql/executor/execution.cc). ROLLBACK TO releases them, and the
    next fetch returns them from the buffer. CanLockOnDemand() (src/sql/planner/planner.cc) accepts such a Project.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE payouts (id int PRIMARY KEY, account_id int);
INSERT INTO accounts SELECT generate_series(1, 12), 100;
INSERT INTO payouts SELECT id, id FROM accounts;
"""
BALANCE = "(SELECT balance FROM accounts WHERE accounts.id = account_id)"


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        observer = support.connect(cluster.urls[1])
        observer.execute(SETUP)
        worker = WireConnection(cluster.urls[0])
        worker.run_query("BEGIN")
        query = f"SELECT id, {0 if is_control else BALANCE} FROM payouts ORDER BY id FOR UPDATE"
        worker.send_bytes(encode_parse(query) + encode_bind(portal_name="payouts"))
        for payout_id in range(1, 13):
            worker.send_bytes(encode_execute("payouts", row_limit=1) + SYNC)
            if b"D" not in dict(worker.read_until()):
                raise RuntimeError(f"the portal did not return payout {payout_id}")
            result = sql_support.execute_statement(observer, f"BEGIN; SELECT id FROM payouts WHERE id = {payout_id} FOR UPDATE NOWAIT")
            observer.execute("ROLLBACK")
            if result != "ERROR 55P03":
                violations.append(f"payout {payout_id} has just been fetched: expected 55P03, got {result}")
            worker.run_query("SAVEPOINT payout" if payout_id == 1 else "ROLLBACK TO payout")
    return violations


support.run_reproduction(reproduce)
