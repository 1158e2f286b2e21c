"""An UPDATE of a unique column deadlocks with a payment if the column changes while the UPDATE waits for the row.

Severity: promise
Trigger: plain use
Promise: G24
Expected: the UPDATE holds no lock while it waits for the payment's foreign key check, so there is no deadlock.
Got: a deadlock, after which one of the transactions runs again.
Cause: WriteRowOperator::PredictLockMode() compares with the value before the wait. The UPDATE then holds kNoKeyUpdate
  while it waits for kUpdate.
"""

import links_support
import support
from commit_support import open_transaction, start_query_string

PAYMENT = "INSERT INTO payments VALUES (1); UPDATE accounts SET balance = balance + 1 WHERE id = 1"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        editor, payer = (support.connect(cluster.urls[0]) for _ in range(2))
        editor.execute("""CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, balance int);
            CREATE TABLE payments (account_id int REFERENCES accounts); INSERT INTO accounts VALUES (1, 'a', 0)""")
        holder = open_transaction(cluster.urls[0], "UPDATE accounts SET email = 'b' WHERE id = 1")
        email = "c" if is_control else "a"
        futures = [start_query_string(payer, PAYMENT),
                   start_query_string(editor, f"UPDATE accounts SET email = '{email}', balance = balance + 10 WHERE id = 1")]
        holder.commit()
        violations = [future.result().message for future in futures if future.result().sqlstate]
        if (row := editor.execute("SELECT email, balance FROM accounts").fetchone()) != (email, 11):
            violations.append(f"the account is {row}")
        if deadlock_count := links_support.get_metric(cluster.get_nodes(group=0, state="primary")[0], "data_deadlocks_total"):
            violations.append(f"the primary counted {deadlock_count:.0f} deadlocks")
        return violations


support.run_reproduction(reproduce)
