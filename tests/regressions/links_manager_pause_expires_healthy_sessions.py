"""When a paused manager primary resumes while a standby is still paused, healthy coordinators lose their sessions and locks. Needs root.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: G25, G7, O16 (docs/guarantees.md: with two members down "the group waits ... Nothing is lost")
Expected: the coordinator ran and sent requests all the time, so its idle clients keep their advisory locks.
Got: 2 s after it has resumed, the primary expires the sessions, and the lock holders are disconnected with 08006. Round trips take 60 ms
here, which widens the time window; it also happened with 28 ms. Such pauses also made a healthy data primary hand over, twice.
Cause: after 12 timeouts a proxy waits 2 s for each member that does not answer (src/rpc/primary_link.cc:55-57), and the manager expires
a session after 2 s without a request (src/manager/failure_detector.cc:10). A proxy that has just moved on to the paused standby is too late.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import os
import signal
import time

import links_support
import support

# The proxy leaves the paused primary about 10.5 to 12 s after the start of the pause.
PAUSE_DURATIONS_S = [11.2, 11.5, 10.9, 11.8, 10.6, 12.1]


def reproduce(is_control):
    coordinator_host = links_support.HOSTS[3]
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=[coordinator_host]) as cluster:
        lock_holders = [support.connect(cluster.urls[0]) for _ in range(2)]
        for key, lock_holder in enumerate(lock_holders):
            lock_holder.execute(f"SELECT pg_advisory_lock({key})")
        links_support.add_network_delay(coordinator_host, delay_s=0.03)
        primary_name = cluster.get_nodes(role="manager", state="primary")[0]["name"]
        if not is_control:
            os.kill(cluster.get_process_id(f"manager-{(int(primary_name[-1]) + 1) % 3}"), signal.SIGSTOP)
        time.sleep(4)
        for duration_s in PAUSE_DURATIONS_S:
            links_support.pause_node(cluster, primary_name, duration_s)
            time.sleep(5)
            for lock_holder in lock_holders:
                if failure := links_support.execute_with_timeout(lock_holder, "SELECT 1", timeout_s=20):
                    return [f"after a pause of {primary_name} for {duration_s} s, an idle lock holder got {failure}"]
        return []


support.run_reproduction(reproduce)
