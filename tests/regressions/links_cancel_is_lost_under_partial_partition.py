"""While one coordinator has no IP route to another, most pg_cancel_backend() calls between them have no effect, although third hosts reach both. Needs root.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: C8, G8
Expected: all 5 statements are canceled through a third host.
Got: 4 of the 5 statements keep running.
Cause: each request opens a new link and is never repeated (src/coordinator/session/host/session_directory.cc:111-128), but after a refusal
only one new link per peer and 0.5 s tries the forwarders (src/routing/channel.cc:137). pg_terminate_backend(), cancel requests,
SET TRANSACTION SNAPSHOT and pg_stat_activity use the same path.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import links_support
import support


def reproduce(is_control):
    first_host, second_host = links_support.HOSTS[3:5]
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=[first_host, second_host]) as cluster:
        administrator = support.connect(cluster.urls[0])
        targets = [support.connect(cluster.urls[1]) for _ in range(5)]
        process_ids = [support.fetch_value(target, "SELECT pg_backend_pid()") for target in targets]
        if not is_control:
            links_support.run_on_host(first_host, "ip", "route", "add", "unreachable", second_host)
        with ThreadPoolExecutor(len(targets)) as pool:
            failures = pool.map(lambda target: links_support.execute_with_timeout(target, "SELECT pg_sleep(60)", timeout_s=15), targets)
            time.sleep(1)
            for process_id in process_ids:
                with contextlib.suppress(psycopg.OperationalError):
                    administrator.execute(f"SELECT pg_cancel_backend({process_id})")
        running_count = sum(not failure.startswith("57014") for failure in failures)
        return [f"{running_count} of {len(targets)} statements were not canceled"] if running_count else []


support.run_reproduction(reproduce)
