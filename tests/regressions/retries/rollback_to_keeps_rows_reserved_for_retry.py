"""After a server-side retry, ROLLBACK TO leaves the rows of the undone UPDATE locked until the transaction ends.

Severity: wrong answer, hang
Trigger: plain use
Promise: G16 (only the last attempt is visible), G24; docs/locks.md: a rollback completes once the data groups have released its row locks.
Expected: after ROLLBACK TO, another session's SKIP LOCKED returns all 40 rows, and its UPDATE does not wait. The control has no retry.
Got: SKIP LOCKED returns no row, and the UPDATE waits for as long as the transaction stays open.
Cause: Retry() turns the locks of the outdated attempt into a reservation without a timeout, which only Commit() and Abort() release.
  DistributedTransaction::RollBackToCommand() (src/coordinator/transaction/distributed_transaction.cc) keeps reservations_ although an
  error has made the transaction interactive. TransactionLocks::RollBackToCommand() does clear reserved advisory locks in that case.
Repeats: 3 of 3 runs; control 0 of 3. 45c4b11 fails too.
"""

import time

import support
from commit_support import create_accounts, open_transaction, run_query_string, start_query_string

# The INSERT fails with 23505, so the COMMIT is skipped.
BATCH = "BEGIN; SAVEPOINT interest; UPDATE accounts SET balance = balance + 1; INSERT INTO runs VALUES (1); COMMIT"


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client, observer = (support.connect(url) for url in cluster.urls)
        create_accounts(client)
        client.execute("CREATE TABLE runs (id int PRIMARY KEY); INSERT INTO runs VALUES (1)")
        writer = open_transaction(cluster.urls[1], "UPDATE accounts SET balance = 50 WHERE id = 1")
        batch = start_query_string(client, BATCH, delay_s=1)
        writer.execute("ROLLBACK" if is_control else "COMMIT")
        assert batch.result(30).sqlstate == "23505", batch.result()
        client.execute("ROLLBACK TO interest")
        time.sleep(2)  # Exceeds the 1 s timeout of a client retry's reservation.

        violations = []
        row_count = len(observer.execute("SELECT id FROM accounts FOR UPDATE SKIP LOCKED").fetchall())
        if row_count != 40:
            violations.append(f"SKIP LOCKED returned {row_count} of 40 rows")
        observer.execute("SET lock_timeout = '5s'")
        response = run_query_string(observer, "UPDATE accounts SET balance = 0 WHERE id = 2")
        if response.sqlstate:
            violations.append(f"the UPDATE of account 2 failed with {response.sqlstate}: {response.message}")
        return violations


support.run_reproduction(reproduce)
