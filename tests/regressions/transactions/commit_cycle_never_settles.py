"""Two transfers that got 08007 stay in progress, and keep their rows locked, on a healthy cluster.

Severity: hang
Trigger: rare fault
Promise: P5, B7
Expected: both outcomes settle within 30 s after the faults have ended.
Got: both are 'in progress' after 35 s. A coordinator had reconnected to a data primary just after
  the managers were paused for 15 s.
Cause: a request that is queued for a closed link (src/coordinator/transaction/group_client.cc:23)
  is not a participant, so ResumePausedRequests() (contended_requests.cc) passes locks on before
  the transaction has all of them. The two transfers become each other's predecessors. Only
  ManagerProxy::Commit() aborts a deferred commit, and it does not after 08007.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import re
import signal
import time

import support
from commit_support import create_accounts, format_transfer, open_transaction, start_query_string
from record_support import start_proxied_cluster

DATA_LINK = {"sender": "coordinator-0", "receiver": "data-0"}


def reproduce(is_control):
    with start_proxied_cluster(group_count=2, coordinator_count=2,
                               event_loop_count=1) as (cluster, proxy):
        observer = support.connect(cluster.urls[1])
        transfer = format_transfer(*(ids[0] for ids in create_accounts(observer)))
        managers = cluster.get_nodes(role="manager")
        connections = [support.connect(url) for url in cluster.urls]
        holder = open_transaction(cluster.urls[1], transfer)
        if not is_control:
            proxy.hold_flows(**DATA_LINK)
            proxy.reset_flows(**DATA_LINK)
        time.sleep(0.1)
        futures = [start_query_string(connection, transfer) for connection in connections]
        for manager in managers:
            cluster.send_signal(manager, signal.SIGSTOP)
        holder.execute("ROLLBACK")
        time.sleep(0.2)
        proxy.release_flows(**DATA_LINK)
        responses = [future.result(60) for future in futures]
        print(responses)
        for manager in managers:
            cluster.send_signal(manager, signal.SIGCONT)
        unknown_ids = [re.search(r"transaction (\d+)", response.message)[1]
                       for response in responses if response.sqlstate == "08007"]

        def list_statuses():
            return [support.fetch_value(observer, f"SELECT pg_xact_status('{transaction_id}')")
                    for transaction_id in unknown_ids]

        if support.wait_until(lambda: "in progress" not in list_statuses(), timeout_s=35):
            return []
        return [f"35 s after the faults, transactions {unknown_ids} are {list_statuses()}"]


support.run_reproduction(reproduce)
