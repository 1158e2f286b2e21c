"""An UPDATE of a whole table fails with 40001 after 20 s while other sessions insert rows and update them soon afterwards.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G21
Expected: the UPDATE finishes.
Got: 40001 after 20 s.
Cause: src/coordinator/transaction/distributed_transaction.cc:367 reserves only the rows that the failed attempt locked.
  Each new snapshot has new rows; one of them changes before the scan reaches it, so the attempt is outdated again.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import itertools
import threading
import time

import support
from commit_support import run_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, state int, fee int)")
        connection.execute("INSERT INTO payments SELECT id, 0, 0 FROM generate_series(1, 300000) id")
        payment_ids = itertools.count(300001)
        stop_event = threading.Event()

        def run_payments():
            client = support.connect(cluster.urls[1])
            client.execute("SET lock_timeout = '20ms'")
            while not stop_event.is_set():
                payment_id = next(payment_ids)
                run_query_string(client, f"INSERT INTO payments VALUES ({payment_id}, 0, 0)")
                time.sleep(0.03)
                run_query_string(client, f"UPDATE payments SET state = 1 WHERE id = {payment_id - 300000 * is_control}")

        for _ in range(16):
            threading.Thread(target=run_payments, daemon=True).start()
        time.sleep(1)
        start_time = time.monotonic()
        response = run_query_string(connection, "UPDATE payments SET fee = fee + 1")
        stop_event.set()
        duration_s = time.monotonic() - start_time
        return [f"the UPDATE failed with {response.sqlstate} after {duration_s:.1f} s"] if response.sqlstate else []


support.run_reproduction(reproduce)
