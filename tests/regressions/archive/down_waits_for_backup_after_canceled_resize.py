"""After `cancel-resize`, each `cluster down` waits `drain_timeout_ms` for a base backup that is not due.

Severity: needless wait
Trigger: plain use
Promise: CHANGELOG.md: with an archive, `cluster down` "takes about 2 s longer, and waits for a base backup that is due".
Expected: the command returns before `drain_timeout_ms`.
Got: it exits with 0 only after that time, also at every later stop until the next base backup.
Cause: HasCurrentBaseBackup() returns false if a group outside the last base backup has a part with that number, or none.
    The canceled group has one, and no member requests another base backup.
Control: `archive backup` follows the cancellation.
"""

import time

import archive_support
import resize_support
import support

DRAIN_TIMEOUT_S = 25


def reproduce(is_control):
    with archive_support.start_archived_cluster(drain_timeout_ms=DRAIN_TIMEOUT_S * 1000) as (cluster, location):
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE entries AS SELECT generate_series(1, 100000) AS id")
        with resize_support.run_in_background(cluster, "add-group", "--max-rows-per-second", 100):
            resize_support.wait_for_progress(cluster, "copied")
            assert support.wait_until(lambda: any(location.glob("*/data-1/base/*[0-9]"))), "data-1 has archived no checkpoint"
        cluster.run_command("cancel-resize")
        if is_control:
            archive_support.run_archive_command("backup", location)
        start_time = time.monotonic()
        cluster.run_command("down")
        elapsed_time_s = time.monotonic() - start_time
    if elapsed_time_s < DRAIN_TIMEOUT_S:
        return []
    return [f"cluster down took {elapsed_time_s:.1f} s; expected less than drain_timeout_ms, {DRAIN_TIMEOUT_S} s"]


support.run_reproduction(reproduce)
