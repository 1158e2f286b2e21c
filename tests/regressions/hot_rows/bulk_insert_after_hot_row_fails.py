"""A bulk INSERT fails with 53200 if its transaction has first updated a busy row, because its rows are then never spilled.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: L7: a statement's new keys after 4,096 rows or 4 MiB count toward no limit of the transaction
Expected: the batch commits, as it does while no other client updates that row.
Got: 53200 with query_memory_mb = 256, and no retry.
Cause: src/datanode/request_access.cc:503 spills only while the transaction has no predecessor_ids on the group. A whole transaction
  that has taken a row over from a chain keeps them, even after those predecessors have committed (src/datanode/commit_chains.cc:51).
Repeats: 3 of 3 runs; control 0 of 2. 67159d07 passed in one run.
"""

import threading
import time

import support
from commit_support import create_accounts, run_query_string

ROW_COUNT = 600_000
PAYMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"


def run_payments(url, account_id, stop_event):
    with support.connect(url) as connection:
        while not stop_event.is_set():
            connection.execute(PAYMENT.format(account_id))


def reproduce(is_control):
    violations = []
    with support.start_cluster(query_memory_mb=256) as cluster:
        connection = support.connect(cluster.urls[0])
        create_accounts(connection)
        connection.execute("CREATE TABLE fees (id int PRIMARY KEY, description text)")
        stop_event = threading.Event()
        for index in range(16):
            threading.Thread(target=run_payments, args=(cluster.urls[index % 2], 2 if is_control else 1, stop_event), daemon=True).start()
        for _ in range(3):
            time.sleep(1)
            response = run_query_string(connection, f"""
                BEGIN; {PAYMENT.format(1)};
                INSERT INTO fees SELECT id, repeat('x', 200) FROM generate_series(1, {ROW_COUNT}) id;
                COMMIT""")
            if response.sqlstate or support.fetch_value(connection, "SELECT count(*) FROM fees") != ROW_COUNT:
                violations.append(f"the batch got {response.sqlstate}: {response.message}")
                break
            connection.execute("TRUNCATE fees")
        stop_event.set()
        time.sleep(0.5)
    return violations


support.run_reproduction(reproduce)
