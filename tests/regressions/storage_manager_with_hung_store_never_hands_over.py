"""A manager primary whose store hangs keeps its role; after a data failover, committed transactions then stay prepared, and their rows stay locked.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: G4, P5, G14
Expected: a primary "whose store hangs while requests wait for it" hands over (docs/guarantees.md), and pg_xact_status answers within 30 s.
Got: an UPDATE of the committed row, and then pg_xact_status, each wait for the whole 16 s. manager-0 stays the primary.
Cause: src/manager/manager_store.cc:63-68 needs a read of the abort set for each committed ID, and leaves a read that would block to a worker that nothing
monitors. Reads also queue behind a hung Save() there. Only data nodes have the rule of src/datanode/primary.cc:129.
Repeats: 2 of 2 runs; control 0 of 2.
"""

import signal
import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
            connection.execute("BEGIN; INSERT INTO accounts VALUES (1, 0); ROLLBACK")
            while not storage_support.is_log_truncated(cluster, "manager-0"):  # The comments fill the manager's log.
                connection.execute(f"COMMENT ON TABLE accounts IS '{storage_support.generate_text(100_000)}'")
                time.sleep(0.1)
        cluster.apply_settings()  # The restart empties the caches.
        cluster.run_command("wait", "--all")
        cluster.run_command("switchover", "manager-0")
        data_primary = cluster.get_nodes(role="data", state="primary")[0]
        if not is_control:
            faults.set_rule("manager-0", "*", "*/store/*", delay_s=3600)
        (transaction_id,) = storage_support.run_with_retries(url, "INSERT INTO accounts VALUES (1, 0) RETURNING txid_current()")
        cluster.send_signal(data_primary, signal.SIGKILL)  # It has not logged the decision yet.
        violations = []
        for query, expected in [("UPDATE accounts SET balance = 1 WHERE id = 1 RETURNING balance", (1,)),
                                (f"SELECT pg_xact_status('{transaction_id}')", ("committed",))]:
            result = storage_support.run_with_retries(url, query, timeout_s=16)
            if result != expected:
                violations.append(f"{query} gave {result!r} after 16 s; manager-0 is {storage_support.get_node(cluster, 'manager-0')['state']}")
        return violations


support.run_reproduction(reproduce)
