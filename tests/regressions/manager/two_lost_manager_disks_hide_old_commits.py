"""If two managers lose their directories while the third was down, managers abort on a CHECK, and rows that were committed while all three were healthy vanish.

Severity: loss
Trigger: rare fault
Promise: O15, G1, P1, P4
Expected: only the commits that were acknowledged while the third manager was down are lost (docs/operations.md, Failures), so all 100 accounts
exist, with the old or the new balance. A refusal to serve would also keep G1. No node aborts.
Got: all three managers abort with "known_version <= state.GetVersion()". After a coordinator restart, count(*) and sum(balance) are (50, 500) instead
of (100, 1000), without an error.
Cause: the manager's xmax and version go back, and nothing compares them with what the other nodes have seen. src/manager/replies.cc:11 aborts on a
coordinator's later version. The data nodes keep rows whose writer IDs are now above xmax and have dropped the versions before them, so those rows are
invisible until their IDs are issued again; snapshots fail with 72000 until the version reaches the old horizon (src/datanode/request.cc:287).
Repeats: 4 of 4 runs for the rows, 2 of 3 for the aborts; control 0 of 2.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import storage_support
import support


def consume_ids(url):
    with support.connect(url) as connection:
        for _ in range(20):
            connection.execute("SELECT txid_current()")


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 100), 10")
        cluster.run_command("wait", "--all")
        time.sleep(1)
        if not is_control:
            storage_support.kill_node(cluster, "manager-2")
        with ThreadPoolExecutor(32) as pool:  # Concurrent clients advance xmax faster than the snapshot version.
            list(pool.map(consume_ids, [url] * 32))
        connection.execute("UPDATE accounts SET balance = balance + CASE WHEN id <= 25 THEN 1 ELSE -1 END WHERE id <= 50")
        time.sleep(3)
        for name in ["manager-1", "manager-0"]:
            storage_support.kill_node(cluster, name, empties_directory=True)
        storage_support.supervise_until_recovered(cluster, timeout_s=5)
        violations = [f"{name} aborted: {line}" for name in storage_support.MANAGERS
                      for line in storage_support.find_log_lines(cluster, name, "check failed")[:1]]
        storage_support.kill_node(cluster, "coordinator-0")
        storage_support.supervise_until_recovered(cluster, timeout_s=20)
        result, deadline = None, time.monotonic() + 30
        while not isinstance(result, tuple) and time.monotonic() < deadline:
            result = storage_support.run_with_retries(url, "SELECT count(*), sum(balance), txid_current() FROM accounts", timeout_s=0)
        if isinstance(result, tuple) and result[:2] != (100, 1000):
            violations.append(f"count(*) and sum(balance) are {result[:2]}; expected (100, 1000)")
        has_logged_loss = any(storage_support.find_log_lines(cluster, name, "has lost committed entries") for name in storage_support.MANAGERS)
        if not isinstance(result, tuple) and (is_control or not has_logged_loss):
            violations.append("the cluster does not serve, although no manager has reported a real loss")
        print("the last result:", repr(result))
        return violations


support.run_reproduction(reproduce)
