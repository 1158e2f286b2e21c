"""A former primary's uncommitted log entries hide the loss of later commits, so its group serves half a transfer.

Severity: wrong
Trigger: rare fault. A data primary loses its majority under load and crashes. The other two members commit, and then lose their directories.
Promise: G1, G3, P2 (docs/guarantees.md: "The group then stops rather than serve a part of a transaction").
The lost commit itself is outside the promises; only serving afterwards is the bug.
Expected: the primary exits with XX001, "has lost committed writes", as it does without the load (--control).
Got: the group serves, the total of the accounts has changed, and `cluster verify` exits with 0.
Cause: Primary::CheckRegistration (src/datanode/primary.cc:121) compares log indexes without their terms. The former primary's log ends with
prepares that it never replicated, and the next term has reused their indexes. After its election they raise last_write_index to the manager's
committed index or above. So any loss of fewer log entries than that divergent suffix has is undetected.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import time

import operator_support
import storage_support
import support

WRITER_COUNT = 40
TOTAL_QUERY = "SET statement_timeout = 5000; SELECT sum(balance) FROM accounts"
TRANSFER_STATEMENT = "UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -99 ELSE 1 END"


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
            connection.execute("CREATE TABLE counters (id int PRIMARY KEY, value int)")
            connection.execute("INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 100) id")
            connection.execute("INSERT INTO counters SELECT id, 0 FROM generate_series(1, 200) id")
            counter_ids = storage_support.list_shard_ids(connection, "counters", 1)[:0 if is_control else WRITER_COUNT]
        primary = cluster.get_nodes(group=1, state="primary")[0]
        standbys = cluster.get_nodes(group=1, state="standby")
        writers = [support.connect(url) for _ in counter_ids]
        for writer, counter_id in zip(writers, counter_ids):
            writer.execute(f"BEGIN; SELECT value FROM counters WHERE id = {counter_id}")

        for standby in standbys:
            cluster.send_signal(standby, signal.SIGSTOP)
        for writer, counter_id in zip(writers, counter_ids):
            writer.pgconn.send_query(f"UPDATE counters SET value = 1 WHERE id = {counter_id}; COMMIT".encode())
            time.sleep(0.01)
        time.sleep(2.5)  # The primary steps down after 1.4 s, and flushes its entries.
        storage_support.kill_node(cluster, primary["name"])
        for standby in standbys:
            cluster.send_signal(standby, signal.SIGCONT)
        transfer_result = storage_support.run_with_retries(url, TRANSFER_STATEMENT)
        assert transfer_result == (), transfer_result

        for standby in standbys:
            storage_support.kill_node(cluster, standby["name"], empties_directory=True)
        cluster.run_command("up", "--timeout", 10, check=False)
        outcome = operator_support.fetch_outcome(url, TOTAL_QUERY)
        print(outcome, storage_support.find_log_lines(cluster, primary["name"], "has lost committed writes"))
        if isinstance(outcome, list) and outcome != [(10000,)]:
            exit_status = cluster.run_command("verify", check=False).returncode
            return [f"the total is {outcome}, and verify exits with {exit_status}; expected 10000 or an error"]
        return []


support.run_reproduction(reproduce)
