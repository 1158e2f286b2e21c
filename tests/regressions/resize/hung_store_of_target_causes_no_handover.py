"""If the store of a remaining group's primary hangs before the switch of remove-group, that group serves nothing afterwards, and never hands over.

Severity: hang
Trigger: ordinary fault
Promise: P5, G4, O40; docs/guarantees.md: "A primary ... whose store hangs while requests wait for it ... hands over"
Expected: writes resume within 10 s, because both standbys are healthy.
Got: every read and write of the group waits for as long as the store hangs, also for rows that never move. The primary keeps its role.
Cause: requests wait in GroupResizer::WaitForMap() until the last ImportRecord is stored (GroupState::CanServeMap()), but Primary::IsBlockedByStore()
(datanode/primary.cc) counts only pending spills and the backlog of commits. ImportLink::ReplyAfter() and the purge wait for the store in the same way,
so a hang earlier in the copy stops the resize without a handover.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import resize_support
import storage_support
import support

MAX_OUTAGE_S = 10


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=2, coordinator_count=1, store_flush_mb=1) as cluster:
        connection, loader = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text); INSERT INTO accounts SELECT generate_series(1, 100)")
        connection.execute("CREATE TABLE entries (account_id int, id int, PRIMARY KEY (account_id, id))")
        staying_id, moving_id = (storage_support.list_shard_ids(connection, "accounts", group)[0] for group in (0, 1))
        cluster.run_command("wait", "--all")
        # The open load delays the switch.
        loader.execute(f"BEGIN; INSERT INTO entries SELECT {moving_id}, id FROM generate_series(1, 20000) AS id")
        with resize_support.run_in_background(cluster, "remove-group"):
            support.wait_until(lambda: resize_support.get_progress(cluster).endswith("rows; group 1 waits for the end of a large transaction"))
            time.sleep(1)
            primary_name = cluster.get_nodes(group=0, state="primary")[0]["name"]
            if not is_control:
                faults.set_rule(primary_name, "sync", "*/store/*", delay_s=1000)
            for _ in range(4):  # Exceeds store_flush_mb, so the write-back thread flushes.
                connection.execute("UPDATE accounts SET note = %s WHERE id = %s", (storage_support.generate_text(500_000), staying_id))
            time.sleep(1)
            loader.execute("ROLLBACK")
            support.wait_until(lambda: "copied" not in resize_support.get_progress(cluster), 10)
            duration_s, result = storage_support.measure_statement(
                cluster.urls[0], f"UPDATE accounts SET note = '' WHERE id = {staying_id}", MAX_OUTAGE_S + 5)
            message = (f"a write gave {result!r} after {duration_s:.1f} s; the primary was {primary_name}, and is "
                       f"{[node['name'] for node in cluster.get_nodes(group=0, state='primary')]}; {resize_support.get_progress(cluster)}")
        faults.remove_rule(primary_name)
        print(message)
        return [message] if duration_s > MAX_OUTAGE_S else []


support.run_reproduction(reproduce)
