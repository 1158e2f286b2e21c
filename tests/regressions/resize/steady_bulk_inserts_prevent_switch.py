"""An INSERT of a few thousand rows every second keeps a resize from switching, if a scan of its table takes longer than that.

Severity: hang
Trigger: plain use
Promise: O40; docs/operations.md: "The cluster serves while its buckets move"
Expected: the resize switches after about 6 s, because the inserts add far fewer rows than --max-rows-per-second.
Got: it copies the table again and again, for as long as the inserts continue. Writes are not delayed.
Cause: the rows that a statement inserts on a group after its first 4,096 are spilled, and the export gets only their key range
(ResizeState::CommittedLoad). That range reaches from the table's new rows into its index, and ExportBatch::AddScanRange() scans all of it again.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import time

import resize_support
import support

ROW_COUNT = 600_000
ROWS_PER_SECOND = 100_000
BATCH_ROW_COUNT = 3000
TIMEOUT_S = 25


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE events (id serial PRIMARY KEY, code float8 DEFAULT random()); CREATE INDEX ON events (code)")
        connection.execute(f"INSERT INTO events SELECT FROM generate_series(1, {ROW_COUNT})")
        with resize_support.run_in_background(cluster, "add-group", "--max-rows-per-second", ROWS_PER_SECOND):
            resize_support.wait_for_copied_rows(cluster)
            deadline = time.monotonic() + TIMEOUT_S
            while "copied" in (progress := resize_support.get_progress(cluster)):
                if time.monotonic() > deadline:
                    return [f"after {TIMEOUT_S} s, the progress is {progress!r}"]
                statement_count = 3 if is_control else 1
                for _ in range(statement_count):
                    connection.execute(f"INSERT INTO events SELECT FROM generate_series(1, {BATCH_ROW_COUNT // statement_count})")
                time.sleep(1)
        return []


support.run_reproduction(reproduce)
