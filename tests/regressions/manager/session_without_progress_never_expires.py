"""An outcome that was reported as 08007 stays 'in progress', and its row locked, while a coordinator cannot receive a large reply. Needs root.

Severity: hang
Trigger: ordinary fault
Promise: P5, G5, B7
Expected: the COMMIT succeeds after the 5 s that the reply needs, or its unknown outcome settles within 30 s.
Got: the coordinator's link has slowed to 50 Mbit/s, and another coordinator commits a DDL statement of 15 MB. COMMIT then gives 08007.
45 s later the outcome is still 'in progress', and an UPDATE of the row through the healthy coordinator waits.
Cause: each copy of an already applied batch, and each KeepSession, renews the session (src/manager/manager_primary.cc:108, 130), so one
that makes no progress never expires. The commit stays behind 8 unanswered batches (src/coordinator/transaction/manager_proxy.cc:275).
The reply never arrives because of the timeout that links/catalog_download_never_finishes.py describes.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import links_support
import support


def reproduce(is_control):
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=links_support.HOSTS[3:5]) as cluster:
        administrator, writer = (support.connect(url) for url in cluster.urls)
        administrator.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        administrator.execute("CREATE TABLE documents (id int)")
        links_support.limit_bandwidth(cluster.get_host("coordinator-1"), "50mbit")
        writer.execute("BEGIN")
        writer.execute("UPDATE accounts SET balance = 90 WHERE id = 1")
        transaction_id = support.fetch_value(writer, "SELECT pg_current_xact_id()::text")
        administrator.execute(f"COMMENT ON TABLE documents IS '{'x' * (1_000_000 if is_control else 15_000_000)}'")
        time.sleep(3)
        failure = links_support.execute_with_timeout(writer, "COMMIT", timeout_s=20)
        status_query = f"SELECT pg_xact_status('{transaction_id}')"
        if support.wait_until(lambda: support.fetch_value(administrator, status_query) != "in progress", timeout_s=45):
            return []
        return [f"COMMIT gave {failure}, and 45 s later pg_xact_status() still returns 'in progress'"]


support.run_reproduction(reproduce)
