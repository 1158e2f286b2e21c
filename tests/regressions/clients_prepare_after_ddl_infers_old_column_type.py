"""A statement that is prepared after an acknowledged ALTER COLUMN TYPE gets the column's old type, and then rounds every amount that it stores.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P1, C6, Q1, Q10
Expected: After `real` became `numeric`, a newly prepared INSERT infers `numeric`, and stores 12345678.91.
Got: On another, busy coordinator it infers `real`, and stores 12345700 without an error, also in its later executions.
Cause: src/coordinator/transaction/distributed_transaction.cc:246-248. Parse and Sync (PQprepare) form a whole transaction, which is planned
    with the loop's cached catalog. Its commit confirms the snapshot without the catalog comparison of TransactionBlock::ConfirmSnapshot()
    (src/coordinator/session/state/transaction_block.cc:144-149), and a commit without participants skips the manager's check.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import support

AMOUNT = "12345678.91"


def reproduce(is_control):
    with support.start_cluster() as cluster:
        administrator, client = (support.connect(url) for url in cluster.urls)
        for index in range(150):
            administrator.execute(f"CREATE TABLE payments_{index} (id int, amount real)")
            for _ in range(50):  # A loop begins provisionally from 16 transactions per 200 ms.
                client.execute("SELECT 1")
            administrator.execute(f"ALTER TABLE payments_{index} ALTER amount TYPE numeric")
            if is_control:
                client.execute("SELECT 1")  # Takes a confirmed snapshot, which updates the cached catalog.
            insert = f"INSERT INTO payments_{index} VALUES (1, %s) RETURNING amount::text"
            if client.execute(insert, [AMOUNT], prepare=True).fetchone()[0] != AMOUNT:
                time.sleep(2)
                client.execute(insert, [AMOUNT], prepare=True)
                amounts = support.fetch_value(administrator, f"SELECT array_agg(amount::text) FROM payments_{index}")
                return [f"two inserts of {AMOUNT} into the numeric column of payments_{index}, 2 s apart, stored {amounts}"]
        return []


support.run_reproduction(reproduce)
