"""After one flipped bit in the manager primary's MANIFEST, a manager that is reseeded from it issues transaction IDs a second time.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: P4, B8, G3, O14
Expected: the damage is detected (XX001 or a repair); IDs keep increasing, and committed rows stay readable.
Got: after a switchover to it and a coordinator restart, txid_current() is 36 although ID 63 had committed, and a committed row is missing.
Cause: the checkpoint copies the MANIFEST unverified (src/storage/rocksdb_store.cc:216), and the receiver opens it as an earlier state.
src/manager/manager_store.cc:144 loads that state, and src/replication/replicated_log.cc:269 continues after the sender's index
without comparing it with the state's own. ManagerStore::Load (manager_store.cc:40) even accepts a checkpoint without any state.
Repeats: 4 of 4 runs; control 0 of 3.
"""

import time

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE entries (transaction_id bigint PRIMARY KEY)")
        manifest_path = storage_support.get_manifest_path(cluster, "manager-0")
        issued_ids = []
        for _ in range(2):  # Each round ends with a save of the manager's state. The comments fill its log.
            record_offset = manifest_path.stat().st_size
            while manifest_path.stat().st_size == record_offset:
                connection.execute(f"COMMENT ON TABLE entries IS '{len(issued_ids)}{'x' * 100_000}'")
                issued_ids.append(support.fetch_value(connection, "INSERT INTO entries VALUES (txid_current()) RETURNING transaction_id"))
                time.sleep(0.1)
        support.wait_until(lambda: storage_support.is_log_truncated(cluster, "manager-0"))
        if not is_control:
            storage_support.flip_length_bit(manifest_path, record_offset)
        storage_support.kill_node(cluster, "manager-1", empties_directory=True)
        if not storage_support.supervise_until_recovered(cluster):
            return ["manager-1 did not recover within 30 s"]
        cluster.run_command("stop", "coordinator-0")  # A coordinator that knows a later version aborts the manager instead.
        cluster.run_command("switchover", "manager-1")
        cluster.run_command("start", "coordinator-0")
        violations = []
        next_id = storage_support.run_with_retries(url, "SELECT txid_current()")
        if not isinstance(next_id, tuple) or next_id[0] <= max(issued_ids):
            violations.append(f"txid_current() is {next_id!r}; expected more than {max(issued_ids)}")
        row_count = storage_support.run_with_retries(url, "SELECT count(*) FROM entries", timeout_s=1 if violations else 20)
        if row_count != (len(issued_ids),):
            violations.append(f"count(*) is {row_count!r}; expected {len(issued_ids)}")
        return violations


support.run_reproduction(reproduce)
