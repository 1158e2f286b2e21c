"""After one query fails with 53200 during a server-side retry, the session's next query skips its first statements: a credit commits without its debit.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P2, G19
Expected: "BEGIN; debit; credit; COMMIT" runs all four statements, and the total stays 300.
Got: Only the credit and COMMIT run. The query succeeds, and the total is 310.
Cause: src/coordinator/session/protocol/simple_query.cc:30-35. A retry parses the text again. If that fails (a text above 32 KiB
    while other sessions hold query memory), BeginStatement() never clears is_rewound_, so the next query starts at checkpoint_statement_index_.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import concurrent.futures
import time

import psycopg

import support

BATCH = "SELECT 1; COMMIT; UPDATE accounts SET balance = balance WHERE id + 0 = 3;" + "SELECT 1;" * 12000
TRANSFER = """BEGIN; UPDATE accounts SET balance = balance - 10 WHERE id = 1;
              UPDATE accounts SET balance = balance + 10 WHERE id = 2; COMMIT"""


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, query_memory_mb=64) as cluster:
        client, lock_holder, memory_holder = (support.connect(cluster.urls[0]) for _ in range(3))
        client.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        client.execute("INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
        lock_holder.execute("BEGIN; UPDATE accounts SET balance = balance WHERE id = 3")
        batch = concurrent.futures.ThreadPoolExecutor().submit(client.execute, BATCH)
        time.sleep(2)
        for index in range(0 if is_control else 9):  # Each prepared text of 1 MiB counts as 4 MiB of query memory.
            memory_holder.pgconn.prepare(b"large_%d" % index, b"SELECT '" + b"x" * (1 << 20) + b"'")
        lock_holder.execute("COMMIT")
        print("result of the batch:", repr(batch.exception(timeout=60)))
        try:
            client.execute(TRANSFER)
        except psycopg.Error as error:
            print("result of the transfer:", repr(error))
        total = support.fetch_value(lock_holder, "SELECT sum(balance) FROM accounts")
        return [] if total == 300 else [f"the total is {total} after a transfer, expected 300"]


support.run_reproduction(reproduce)
