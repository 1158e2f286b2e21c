"""Once all definitions together exceed 256 MiB, the start of a coordinator aborts the manager primary.

Severity: crash
Trigger: ordinary fault
Promise: P5, L4, L14
Expected: The DDL that exceeds a limit is refused, or the restarted coordinator serves SQL.
Got: Every COMMENT commits. At the coordinator's restart the manager aborts on `message.size() <= kMaxLinkMessageSize`.
Cause: src/manager/replies.cc:18 sends the whole catalog to a new session in one message (catalog_state.cc:35-41), and
  src/rpc/stream_link.cc:59 asserts its size. Only the change of one transaction is limited (16 MiB), not the total.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal
import threading
import time

import stress_support
import support

COMMENT_SIZE = 15_000_000


def get_coordinator_pid(cluster):
    return cluster.get_nodes(name="coordinator-0")[0]["pid"]


def reproduce(is_control):
    with stress_support.start_single_loop_cluster(query_memory_mb=1024) as cluster:
        # Each manager reaches an RSS of 1.6 GB. Without one standby the sum stays below the watchdog's limit.
        standby = cluster.get_nodes(role="manager", state="standby")[0]
        cluster.send_signal(standby, signal.SIGKILL)
        connection = support.connect(cluster.urls[0])
        for index in range(4 if is_control else 18):
            stress_support.try_execute(connection, f"CREATE TABLE table_{index} (id int)")
            error = stress_support.try_execute(connection, f"COMMENT ON TABLE table_{index} IS '{'x' * COMMENT_SIZE}'")
            if error and (index < 8 or error.sqlstate != "54000"):
                return [f"COMMENT {index} failed with {error.sqlstate}: {error}"]
            time.sleep(0.5)
        cluster.send_signal(cluster.get_nodes(name="coordinator-0")[0], signal.SIGKILL)
        assert support.wait_until(lambda: "coordinator-0" in cluster.watchdog.exited_nodes and not get_coordinator_pid(cluster))
        threading.Thread(target=lambda: cluster.run_command("start", "coordinator-0", check=False), daemon=True).start()
        assert support.wait_until(lambda: get_coordinator_pid(cluster))
        cluster.watchdog.add_process("coordinator-0", get_coordinator_pid(cluster))
        time.sleep(10)
        violations = stress_support.find_exited_nodes(cluster, ignored_names={standby["name"]})
        if not violations:
            support.connect(cluster.urls[0]).execute(f"DROP TABLE table_0; COMMENT ON SCHEMA public IS '{'x' * COMMENT_SIZE}'")
        return violations


support.run_reproduction(reproduce)
