"""After a pause of its coordinator across a remove-group, a report's read of the removed group waits 30 s and gets 57P03.

Severity: hang
Trigger: rare fault
Promise: docs/guarantees.md: if a report's coordinator is paused for over 60 s, "The report gets 40001"
Expected: 40001 at once.
Got: 57P03 after 30 s.
Cause: GroupClient (coordinator/transaction/group_client.cc) queued the request for a link that never opens, because its group has left.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import signal
import time

import resize_support
import storage_support
import support

MAX_DURATION_S = 15


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=2) as cluster:
        report = support.connect(cluster.urls[1])
        report.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 100)")
        account_id = storage_support.list_shard_ids(report, "accounts", 0 if is_control else 1)[0]
        cluster.run_command("wait", "--all")
        report.execute("BEGIN READ ONLY; SELECT count(*) FROM accounts")
        coordinator = cluster.get_nodes(name="coordinator-1")[0]
        with resize_support.run_in_background(cluster, "resize", "--groups", 1):
            resize_support.wait_for_progress(cluster, "began before the switch")
        cluster.send_signal(coordinator, signal.SIGSTOP)
        resize_support.wait_for_progress(cluster, "on 1 groups", 120)
        for node in cluster.get_nodes(role="data", group=1):  # As remove-group does at its end.
            cluster.send_signal(node, signal.SIGKILL)
        cluster.send_signal(coordinator, signal.SIGCONT)
        start_time = time.monotonic()
        try:
            report.execute(f"SELECT FROM accounts WHERE id = {account_id}")
            sqlstate = "00000"
        except support.psycopg.Error as error:
            sqlstate = error.sqlstate
        duration_s = time.monotonic() - start_time
        if sqlstate == "40001" and duration_s < MAX_DURATION_S:
            return []
        return [f"the read gave {sqlstate} after {duration_s:.0f} s; expected 40001 within {MAX_DURATION_S} s"]


support.run_reproduction(reproduce)
