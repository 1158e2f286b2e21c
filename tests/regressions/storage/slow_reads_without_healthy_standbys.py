"""A handover for slow reads must neither circulate the role among slow members nor block the group while a standby is down.

Severity: hang
Trigger: rare fault
Promise: P5, G4
Expected: the UPDATE commits, after at most two handovers if every member is slow, and after none if a standby is down.
"""

import re
import time

import storage_support
import support


def check_update(is_standby_down, is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
            connection.execute("INSERT INTO accounts SELECT generate_series(1, 100000), 0, repeat('x', 200)")
        time.sleep(2)
        cluster.apply_settings()  # The restart empties the caches.
        cluster.run_command("wait", "--all")
        cluster.run_command("switchover", "data-0-0")
        if is_standby_down:
            storage_support.kill_node(cluster, "data-0-2")
        for name in [] if is_control else storage_support.DATA_MEMBERS:
            faults.set_rule(name, "read", "*.sst", delay_s=1.5)
        result = storage_support.run_with_retries(url, "UPDATE accounts SET balance = 1 WHERE id = 20000 RETURNING balance", timeout_s=90)
        # A primary logs each attempt, also if no standby is eligible. The last term's attempts failed if its member is still the primary.
        name_by_term = {int(re.search(r"term (\d+)", line)[1]): name for name in storage_support.DATA_MEMBERS
                        for line in storage_support.find_log_lines(cluster, name, "slow reads")}
        handover_count = len(name_by_term)
        if name_by_term and storage_support.get_node(cluster, name_by_term[max(name_by_term)])["state"] == "primary":
            handover_count -= 1
        summary = f"is_standby_down={is_standby_down}: the UPDATE gave {result!r} after {handover_count} handovers"
        print(summary)
        return [] if result == (1,) and handover_count <= (0 if is_standby_down else 2) else [summary]


def reproduce(is_control):
    return check_update(False, is_control) + check_update(True, is_control)


support.run_reproduction(reproduce)
