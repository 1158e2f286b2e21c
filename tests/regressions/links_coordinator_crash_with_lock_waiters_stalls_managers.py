"""The crash of a coordinator with 2,000 waiters for a shared advisory lock stops every transaction of the cluster for over 45 s.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5, G5, G27, B6
Expected: an INSERT through the other coordinator, which needs no lock, succeeds within 10 s of the crash.
Got: no response within 10 s. In a longer run, three INSERTs in a row failed with 57P03, until the run ended after 46 s.
Cause: RemoveSession() (src/manager/global_lock_table.cc:91-96) releases the requests one by one. Each Release() calls AdvanceQueues(),
also for a request that held nothing, and MustWait() (:157) scans all earlier compatible waiters for each waiter: waiters^3 / 6 steps,
with a single key, in one log step that all three managers apply. Without any crash, the waiters' lock_timeout stopped the cluster for over 30 s too.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import links_support
import support

WAITER_COUNT = 2000


def reproduce(is_control):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with support.start_cluster(group_count=1) as cluster:
        holder, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        writer.execute("CREATE TABLE entries (id int)")
        holder.execute("SELECT pg_advisory_lock(1)")
        with ThreadPoolExecutor(8) as pool:
            waiters = list(pool.map(lambda _: support.connect(cluster.urls[1], sslmode="disable", connect_timeout=30), range(WAITER_COUNT)))
        # The control has the same number of waiters, in exclusive mode.
        query = b"SELECT pg_advisory_xact_lock(1)" if is_control else b"SELECT pg_advisory_xact_lock_shared(1)"
        for waiter in waiters:
            waiter.pgconn.send_query(query)
        support.wait_until(lambda: support.fetch_value(writer, "SELECT count(*) FROM pg_locks WHERE NOT granted") == WAITER_COUNT)
        time.sleep(2)
        cluster.send_signal(cluster.get_nodes(name="coordinator-1")[0], signal.SIGKILL)
        time.sleep(3)
        failure = links_support.execute_with_timeout(writer, "INSERT INTO entries VALUES (1)", timeout_s=10)
        return [f"an INSERT through coordinator-0, 3 s after the crash of coordinator-1: {failure}"] if failure else []


support.run_reproduction(reproduce)
