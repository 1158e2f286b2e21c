"""A coordinator that cannot reach the managers keeps rows reserved for a retry for 15 s.

Severity: hang
Trigger: rare fault
Promise: P5, G5
Expected: once the manager has expired the coordinator's session, its rows are free, so a write
  through a healthy coordinator commits within 10 s.
Got: the write waits for 15 s.
Cause: DistributedTransaction::Retry() (src/coordinator/transaction/distributed_transaction.cc:364)
  turns the locks into a reservation, which BeginNextAttempt() keeps until ManagerProxy::kTimeout.
  A reservation is in no heartbeat, and ends only with ReleaseRows or its link
  (src/datanode/coordinator_link.cc), so the session's expiry does not free it.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from commit_support import create_accounts, open_transaction, run_query_string, start_query_string
from record_support import start_proxied_cluster

DEPOSIT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
MAX_OUTAGE_S = 10


def reproduce(is_control):
    with start_proxied_cluster(group_count=1, coordinator_count=3,
                               event_loop_count=1) as (cluster, proxy):
        isolated = support.connect(cluster.urls[0])
        create_accounts(isolated, group_count=1)
        healthy = open_transaction(cluster.urls[1], DEPOSIT)
        start_query_string(isolated, "UPDATE accounts SET balance = balance + 1")
        proxy.hold_flows(sender="coordinator-0", receiver="manager")
        # Only a commit makes the waiting UPDATE retry.
        healthy.execute("ROLLBACK" if is_control else "COMMIT")
        time.sleep(0.2)
        start_time = time.monotonic()
        response = run_query_string(healthy, DEPOSIT)
        duration_s = time.monotonic() - start_time
        print(response, duration_s)
        if duration_s > MAX_OUTAGE_S:
            return [f"a write through a healthy coordinator took {duration_s:.1f} s"]
        return []


support.run_reproduction(reproduce)
