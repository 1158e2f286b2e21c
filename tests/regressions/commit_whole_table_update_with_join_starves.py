"""An UPDATE of a whole table that joins a small table fails with 40001 after 20 s beside plain transfers.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G21
Expected: the UPDATE finishes, as it does in two passes without the join.
Got: 40001 after 20 s.
Cause: src/coordinator/transaction/fragment_stream.cc:159 lets only locking requests continue after an outdated read. This
  plan scans in a separate read request, so each attempt ends soon after its first changed row and reserves only a part.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import random
import threading
import time

import support
from commit_support import format_transfer, run_query_string

ACCOUNT_COUNT = 700000


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, tier int);
            CREATE TABLE fees (tier int PRIMARY KEY, fee int);
            INSERT INTO fees SELECT tier, tier FROM generate_series(0, 9) tier;
            INSERT INTO accounts SELECT id, 1000, id % 10 FROM generate_series(1, {ACCOUNT_COUNT}) id""")
        stop_event = threading.Event()

        def run_transfers():
            client = support.connect(cluster.urls[1])
            client.execute("SET lock_timeout = '50ms'")
            while not stop_event.wait(0.01):
                run_query_string(client, format_transfer(*random.sample(range(1, ACCOUNT_COUNT), 2)))

        for _ in range(64):
            threading.Thread(target=run_transfers, daemon=True).start()
        time.sleep(2)
        assignment = "balance - tier" if is_control else "balance - (SELECT fee FROM fees WHERE fees.tier = accounts.tier)"
        start_time = time.monotonic()
        response = run_query_string(connection, f"UPDATE accounts SET balance = {assignment}")
        stop_event.set()
        duration_s = time.monotonic() - start_time
        return [f"the UPDATE failed with {response.sqlstate} after {duration_s:.1f} s"] if response.sqlstate else []


support.run_reproduction(reproduce)
