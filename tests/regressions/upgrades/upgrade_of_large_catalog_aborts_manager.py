"""After an upgrade, a catalog above 256 MiB aborts the manager primary when a coordinator starts.

Severity: crash
Trigger: operator action
Promise: O24, P5
Expected: the coordinator serves SQL, and has every definition.
Got: the manager aborts on `message.size() <= kMaxLinkMessageSize`.
Cause: the manager sent a new session the whole catalog in one message.
"""

import signal
import time

import operator_support
import support

COMMENT_SIZE = 15_000_000


def reproduce(is_control):
    with operator_support.start_released_cluster(
            is_control, group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        # Each manager takes over 1 GB, so one is down while the catalog grows.
        cluster.send_signal(cluster.get_nodes(name="manager-2")[0], signal.SIGKILL)
        connection = support.connect(cluster.urls[0])
        table_count = 4 if is_control else 18
        for index in range(table_count):
            connection.execute(f"CREATE TABLE table_{index} (id int)")
            connection.execute(f"COMMENT ON TABLE table_{index} IS '{'x' * COMMENT_SIZE}'")
            time.sleep(0.5)
        cluster.run_command("down")
        cluster.binary = support.arguments.binary
        for node in cluster.get_nodes():
            cluster.run_command("start", node["name"], check=False)
        query = f"SELECT length(obj_description('table_{table_count - 1}'::regclass, 'pg_class'))"
        if not support.wait_until(
                lambda: operator_support.fetch_outcome(cluster.urls[0], query) == [(COMMENT_SIZE,)]):
            return [f"no result; down: {[node['name'] for node in cluster.get_nodes() if not node['pid']]}"]
        operator_support.run_statements(cluster.urls[0], ["DROP TABLE table_0"])
        return []


support.run_reproduction(reproduce)
