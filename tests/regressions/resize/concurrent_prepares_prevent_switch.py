"""Many clients that each update 2 MiB per transaction keep a resize from switching, although none of their rows moves.

Severity: hang
Trigger: plain use
Promise: O40; docs/operations.md: "The cluster serves while its buckets move". It says that the switch waits for a bulk load and for the third copy.
Expected: remove-group ends within seconds, because it moves about 500 small rows, and each transaction takes about a second.
Got: the progress is "group 0 waits for the end of a large transaction" for as long as the updates continue. Writes are not delayed.
Cause: SwitchReadiness::HasLargeUndecidedWrites() also limits the sum of a group's prepares, to 16 MiB. The drain, which would let them end,
starts only after every group has reported that it is below that limit, and nothing holds back new prepares until then.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import concurrent.futures
import contextlib
import threading
import time

import psycopg

import resize_support
import storage_support
import support

WRITER_COUNT = 32
CONTROL_WRITER_COUNT = 4
ROW_COUNT = 700  # Of each writer.
ROW_SIZE = 3000
TIMEOUT_S = 30


def update_until_stopped(url, tenant_id, stop_event):
    with support.connect(url) as connection:
        while not stop_event.is_set():
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute(f"UPDATE documents SET revision = revision + 1 WHERE tenant_id = {tenant_id}")


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, cache_size_mb=32) as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE tenants (id int PRIMARY KEY); INSERT INTO tenants SELECT generate_series(1, 1000)")
        connection.execute("CREATE TABLE documents (tenant_id int, id int, revision int, body text, PRIMARY KEY (tenant_id, id))")
        tenant_ids = storage_support.list_shard_ids(connection, "tenants", 0)[:CONTROL_WRITER_COUNT if is_control else WRITER_COUNT]
        for tenant_id in tenant_ids:
            connection.execute(f"INSERT INTO documents SELECT {tenant_id}, generate_series(1, {ROW_COUNT}), 0, repeat('x', {ROW_SIZE})")
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(len(tenant_ids)) as executor:
            futures = [executor.submit(update_until_stopped, cluster.urls[0], tenant_id, stop_event) for tenant_id in tenant_ids]
            try:
                time.sleep(2)
                with resize_support.run_in_background(cluster, "remove-group") as process:
                    has_ended = support.wait_until(lambda: process.poll() is not None, TIMEOUT_S)
                    progress = resize_support.get_progress(cluster)
            finally:
                stop_event.set()
            for future in futures:
                future.result()
        return [f"after {TIMEOUT_S} s, the progress is {progress!r}"] if not has_ended and "copied" in progress else []


support.run_reproduction(reproduce)
