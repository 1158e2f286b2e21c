"""A setval() that failed during a partition takes effect afterwards, so nextval() repeats values.

Severity: wrong
Trigger: ordinary fault
Promise: D15, G1, G12
Expected: after setval() has failed with 57P03 and was repeated on another coordinator, nextval()
  returns each value once.
Got: 1001, 1002, 1003, and once the partition has healed 1001, 1002, 1003 again.
Cause: ManagerProxy::UpdateCounter() (src/coordinator/transaction/manager_proxy.cc:243) leaves the
  assignment in its batch when the wait times out. HandleSessionExpired() removes the assignments
  of outstanding_batches_ only, so the new session sends those of unsent_batches_, however late.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from commit_support import open_transaction, run_query_string
from record_support import start_proxied_cluster

SETVAL = "SELECT setval('payment_ids', 1000)"


def draw_values(connection):
    return [support.fetch_value(connection, "SELECT nextval('payment_ids')") for _ in range(3)]


def reproduce(is_control):
    with start_proxied_cluster(group_count=1, coordinator_count=3,
                               event_loop_count=1) as (cluster, proxy):
        healthy = support.connect(cluster.urls[1])
        healthy.execute("CREATE SEQUENCE payment_ids")
        isolated = open_transaction(cluster.urls[0], "SELECT 1")
        proxy.hold_flows(sender="coordinator-0")
        proxy.hold_flows(receiver="coordinator-0")
        # After 1.6 s, keep-alive batches fill the window of outstanding batches.
        time.sleep(0 if is_control else 3)
        response = run_query_string(isolated, SETVAL)
        print(response)
        if response.sqlstate is None:
            raise RuntimeError("setval() succeeded on the isolated coordinator")
        run_query_string(isolated, "ROLLBACK")
        healthy.execute(SETVAL)
        values = draw_values(healthy)
        proxy.reset_flows(sender="coordinator-0")  # Discards the delayed bytes.
        time.sleep(0.1)
        proxy.release_flows(sender="coordinator-0")
        proxy.release_flows(receiver="coordinator-0")
        isolated.execute("SELECT 1")
        values += draw_values(healthy)
        if len(set(values)) < len(values):
            return [f"nextval() returned {values}"]
        return []


support.run_reproduction(reproduce)
