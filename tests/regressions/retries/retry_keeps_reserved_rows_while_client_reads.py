"""A retried transaction that waits for its client keeps rows locked which only its discarded attempt has selected.

Severity: wrong answer, hang
Trigger: plain use
Promise: G16, G24
Expected: SKIP LOCKED returns all 40 rows, because the last attempt has locked none. In the control, the first attempt locks none either.
Got: no row, until the client has read the result.
Cause: only Commit() and Abort() (src/coordinator/transaction/distributed_transaction.cc) release the reservations of a retry.
"""

import select
import time

import support
from commit_support import create_accounts, open_transaction

# The last result exceeds the socket buffers.
BATCH = """BEGIN; UPDATE accounts SET balance = balance + 1 WHERE (SELECT is_due FROM runs);
    SELECT repeat('x', 1000) FROM generate_series(1, 200000); COMMIT"""


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client, observer = (support.connect(url) for url in cluster.urls)
        create_accounts(client)
        client.execute(f"CREATE TABLE runs (is_due boolean); INSERT INTO runs VALUES ({not is_control})")
        writer = open_transaction(cluster.urls[1], "UPDATE accounts SET balance = 50 WHERE id = 1; UPDATE runs SET is_due = false")
        client.pgconn.send_query(BATCH.encode())
        time.sleep(1)
        writer.execute("COMMIT")
        assert select.select([client.pgconn.socket], [], [], 30)[0], "no result within 30 s"

        def count_free_rows():
            return len(observer.execute("SELECT id FROM accounts FOR UPDATE SKIP LOCKED").fetchall())

        return [] if support.wait_until(lambda: count_free_rows() == 40) else [f"SKIP LOCKED returned {count_free_rows()} of 40 rows"]


support.run_reproduction(reproduce)
