"""The uncommitted log entries in a directory of an earlier release hide the loss of later commits, so its group serves half a transfer.

Severity: wrong
Trigger: operator action. A data primary's directory is saved with uncommitted entries before an upgrade, and is later the group's only one.
Promise: G1, G3, P2
Expected: the primary exits with XX001, "has lost committed writes", as it does without the upgrade (--control).
Got: the group serves, and the total of the accounts has changed.
Cause: Primary::CheckRegistration() compared only log indexes, and no terms, for a log without a RegistrationRecord.
"""

import signal
import time

import operator_support
import storage_support
import support

WRITER_COUNT = 40
TRANSFER_STATEMENT = "UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -99 ELSE 1 END"


def reproduce(is_control):
    with operator_support.start_released_cluster(is_control, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE counters (id int PRIMARY KEY, value int)")
            connection.execute("INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 100) id")
            connection.execute("INSERT INTO counters SELECT id, 0 FROM generate_series(1, 200) id")
            counter_ids = storage_support.list_shard_ids(connection, "counters", 1)[:WRITER_COUNT]
        primary = cluster.get_nodes(group=1, state="primary")[0]
        standbys = cluster.get_nodes(group=1, state="standby")
        writers = {counter_id: support.connect(url) for counter_id in counter_ids}
        for counter_id, writer in writers.items():
            writer.execute(f"BEGIN; SELECT value FROM counters WHERE id = {counter_id}")
        for standby in standbys:
            cluster.send_signal(standby, signal.SIGSTOP)
        for counter_id, writer in writers.items():
            writer.pgconn.send_query(f"UPDATE counters SET value = 1 WHERE id = {counter_id}; COMMIT".encode())
            time.sleep(0.01)
        time.sleep(2.5)  # The primary steps down after 1.4 s, and flushes its entries.
        cluster.kill_all_nodes()
        directory = storage_support.get_data_directory(cluster, primary["name"])
        directory.rename(directory.with_suffix(".old"))

        cluster.binary = support.arguments.binary
        cluster.run_command("up")
        with support.connect(url) as connection:
            connection.execute(TRANSFER_STATEMENT)
        for member in [primary, *standbys]:
            storage_support.kill_node(cluster, member["name"], empties_directory=True)
        directory.with_suffix(".old").rename(directory)
        storage_support.start_stopped_nodes(cluster)
        result = storage_support.run_with_retries(url, "SELECT sum(balance) FROM accounts", timeout_s=8)
        if isinstance(result, Exception) and support.wait_until(lambda: storage_support.find_log_lines(cluster, primary["name"], "has lost committed writes")):
            return []
        return [f"sum(balance) gives {result!r}, where 10000 was committed; expected the primary's exit with XX001"]


support.run_reproduction(reproduce)
