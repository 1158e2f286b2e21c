"""Managers whose three directories come from an old copy reissue transaction IDs until a data node starts.

Severity: wrong
Trigger: operator action
Promise: P4, G1, G3 (docs/operations.md says that they exit "once another node shows them a later state")
Expected: an error or a wait until the data groups have confirmed the managers' state, or an ID above all committed ones.
Got: txid_current() returns an ID below that of an acknowledged commit, and the catalog lacks an acknowledged table.
Cause: ManagerPrimary (src/manager/manager_primary.cc) serves coordinators before the first heartbeat of any data group, and a restarted
  coordinator knows no later version. In manager/old_manager_copy_reissues_ids, the data nodes start together with the managers.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import shutil

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        paths = [storage_support.get_data_directory(cluster, name) for name in storage_support.MANAGERS[:2 if is_control else 3]]
        cluster.run_command("down")
        for path in paths:
            shutil.copytree(path, path.with_suffix(".copy"))
        cluster.run_command("up")
        cluster.run_command("wait", "--all")
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE payments (id bigint)")
            last_id = max(support.fetch_value(connection, "INSERT INTO payments VALUES (txid_current()) RETURNING id") for _ in range(500))
        cluster.run_command("down")
        for path in paths:
            shutil.rmtree(path)
            path.with_suffix(".copy").rename(path)
        for name in [*storage_support.MANAGERS, "coordinator-0"]:
            cluster.run_command("start", name)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT txid_current(), to_regclass('payments')::text", timeout_s=15)
        print(repr(result))
        if isinstance(result, tuple) and (result[0] <= last_id or result[1] != "payments"):
            return [f"the next ID and the table are {result}; expected an ID above {last_id} and 'payments', or an error"]
        return []


support.run_reproduction(reproduce)
