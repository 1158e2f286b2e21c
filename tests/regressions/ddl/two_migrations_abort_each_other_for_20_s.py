"""Two whole transactions that update one row and then alter different tables both fail after 20 s, and block the row.

Severity: hang
Trigger: plain use
Promise: G29, G16, G23
Expected: each is aborted once after 1 s, the waiting writer proceeds, and all three commit within seconds.
Got: the writer waits for 22 s, and both get 40001.
Cause: both table locks wait for the writer, which waits for the row. A retry keeps its age, so the two
  pass the row to each other ahead of the younger writer. WaitForBlockingTableLocks()
  (src/coordinator/transaction/transaction_locks.cc) prevents this only if they request the same
  table (the control); otherwise its backoff of at most 0.5 s ends before the other's abort after 1 s.
Repeats: 2 of 2 runs; control 0 of 1. 45c4b11 has it too.
"""

import time

import support
from commit_support import open_transaction, start_query_string

UPDATE_ACCOUNT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"


def reproduce(is_control):
    with support.start_cluster() as cluster:
        support.connect(cluster.urls[0]).execute("""CREATE TABLE accounts (id int PRIMARY KEY, balance int);
            CREATE TABLE entries (id int); INSERT INTO accounts VALUES (1, 0)""")
        holder = open_transaction(cluster.urls[0], UPDATE_ACCOUNT)
        texts = [f"{UPDATE_ACCOUNT}; ALTER TABLE accounts ADD COLUMN name text",
                 f"{UPDATE_ACCOUNT}; ALTER TABLE {'accounts' if is_control else 'entries'} ADD COLUMN note text",
                 f"INSERT INTO entries VALUES (1); {UPDATE_ACCOUNT}"]
        futures = [start_query_string(support.connect(cluster.urls[0]), text) for text in texts]
        holder.execute("COMMIT")
        start_time = time.monotonic()
        futures[-1].result(60)
        wait_s = time.monotonic() - start_time
        summary = f"the writer waited for {wait_s:.0f} s; SQLSTATEs: {[future.result(60).sqlstate for future in futures]}"
        print(summary)
        return [summary] if wait_s > 15 or any(future.result().sqlstate for future in futures) else []


support.run_reproduction(reproduce)
