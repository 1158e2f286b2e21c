"""If a data primary's table files hang while only scans wait for them, it never hands over, and the reports wait without a bound.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: G4, L22, G7
Expected: a primary "whose store hangs while requests wait for it" hands over after 4 s (docs/guarantees.md), and the report continues on its successor.
Got: the report still waits after 20 s, and the primary is unchanged.
Cause: the scan worker (src/datanode/primary.cc:51) is no MonitoredWorker, so src/datanode/primary.cc:137 does not see it. It has two threads, so two
hung scans also block every large scan of cached rows. journal/store-stall.md lists this as a limit; the guarantees do not.
Repeats: 2 of 2 runs; control 0 of 2.
"""

import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
            connection.execute("INSERT INTO accounts SELECT generate_series(1, 100000), 1, repeat('x', 200)")
        time.sleep(2)
        cluster.apply_settings()  # The restart empties the caches.
        cluster.run_command("wait", "--all")
        cluster.run_command("switchover", "data-0-0")
        storage_support.run_with_retries(url, "SELECT sum(balance) FROM accounts WHERE id < 10000")  # Caches the first rows.
        if not is_control:
            faults.set_rule("data-0-0", "*", "*/store/*", delay_s=3600)
        result = storage_support.run_with_retries(url, "SELECT sum(balance) FROM accounts", timeout_s=20)
        primary_names = [node["name"] for node in cluster.get_nodes(role="data", state="primary")]
        return [] if result == (100_000,) else [f"the report gave {result!r} after 20 s; the primary is {primary_names}"]


support.run_reproduction(reproduce)
