"""The snapshot of a lost coordinator stays retained, and blocks the end of a resize, for as long as the manager's primary changes once a minute.

Severity: hang
Trigger: rare fault
Promise: B7, O32, O40; src/manager/README.md: "A session's snapshots outlive it by 60 s"
Expected: remove-group ends about 60 s after the coordinator's failure.
Got: it still "waits for the transactions that began before the switch", although no client has one.
Cause: FailureDetector counts kPinGraceTicks in the primary's memory, so each new primary starts the 60 s of an expired session again.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal
import time

import resize_support
import support

OBSERVATION_S = 90
SWITCHOVER_TIMES_S = (20, 50)


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=2) as cluster:
        report = support.connect(cluster.urls[1])
        report.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 100)")
        report.execute("BEGIN READ ONLY; SELECT pg_export_snapshot()")
        cluster.run_command("wait", "--all")
        with resize_support.run_in_background(cluster, "remove-group") as process:
            resize_support.wait_for_progress(cluster, "began before the switch")
            cluster.send_signal(cluster.get_nodes(name="coordinator-1")[0], signal.SIGKILL)
            start_time = time.monotonic()
            support.wait_until(lambda: not cluster.get_nodes(name="coordinator-1")[0]["pid"])
            cluster.run_command("start", "coordinator-1")
            for switchover_time_s in () if is_control else SWITCHOVER_TIMES_S:
                time.sleep(max(0, start_time + switchover_time_s - time.monotonic()))
                cluster.run_command("switchover", cluster.get_nodes(role="manager", state="standby")[0]["name"])
            if support.wait_until(lambda: process.poll() is not None, start_time + OBSERVATION_S - time.monotonic()):
                return []
            return [f"{OBSERVATION_S} s after the coordinator's failure: {resize_support.get_progress(cluster)}"]


support.run_reproduction(reproduce)
