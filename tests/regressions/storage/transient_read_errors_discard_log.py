"""If reads of the log fail for a few seconds, the members discard entries that are intact on their disks.

Severity: loss
Trigger: rare fault
Promise: O35, R2, and invariant 10 of src/replication/README.md.
Expected: a slot's consumer gets every insertion, whether the reads fail during a scrub or during a start.
Got: 58P01 "the change log has a gap" after the scrub.
Cause: the scrub took one failed read for damage, and the repair discarded the log up to that extent.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg2

import feed_support
import storage_support
import support

ROW_COUNT = 300

# A read fails if the file's path matches the pattern in $READ_FAULT_RULE.
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char pattern[256] = "", link[64], path[512] = "";
  const int rule_descriptor = open(getenv("READ_FAULT_RULE"), O_RDONLY | O_CLOEXEC);
  if (rule_descriptor >= 0) {
    read(rule_descriptor, pattern, sizeof pattern - 1);
    close(rule_descriptor);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && fnmatch(pattern, path, 0) == 0) return errno = EIO, -1;
  }
  return ((__typeof__(&pread))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
"""


def insert_rows(connection, ids):
    for row_id in ids:
        connection.execute("INSERT INTO entries VALUES (%s, %s)", [row_id, storage_support.generate_text(10_000)])


def wait_for_metric(cluster, name, is_expected):
    def is_reached():
        return all(is_expected(storage_support.get_metric(storage_support.get_node(cluster, member), f"snapshard_replication_{name}"))
                   for member in storage_support.DATA_MEMBERS)
    if not support.wait_until(is_reached):
        raise RuntimeError(f"{name} has not reached the expected value")


def fail_reads_during_scrub(cluster, connection, rule_path, is_control):
    insert_rows(connection, range(ROW_COUNT))
    if is_control:
        return
    rule_path.write_text("*/data-0-?/log/*0[12].segment")
    wait_for_metric(cluster, "damage_detections_total", lambda count: count > 0)
    time.sleep(3)
    rule_path.unlink()
    wait_for_metric(cluster, "is_damaged", lambda is_damaged: not is_damaged)


def fail_reads_during_starts(cluster, connection, rule_path, is_control):
    insert_rows(connection, range(ROW_COUNT - 10))
    # Only the two members whose reads fail first have the last rows.
    storage_support.kill_node(cluster, "data-0-2")
    insert_rows(connection, range(ROW_COUNT - 10, ROW_COUNT))
    for pattern in ["*/data-0-[01]/log/*.segment", "*/data-0-?/log/*0[13].segment"]:
        cluster.kill_all_nodes()
        rule_path.write_text("" if is_control else pattern)
        storage_support.supervise_until_recovered(cluster, timeout_s=6)
        time.sleep(2)
        cluster.kill_all_nodes()
        rule_path.unlink()
        storage_support.supervise_until_recovered(cluster, timeout_s=60)


def check_feed(inject_fault, rule_path, is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, scrub_interval_s=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        connection.execute("CREATE PUBLICATION feed FOR TABLE entries")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        inject_fault(cluster, connection, rule_path, is_control)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries", timeout_s=30)
        if result != (ROW_COUNT,):
            return [f"count(*) gives {result!r}; expected {ROW_COUNT}"]
        try:
            change_count = len(feed_support.Consumer(cluster.urls[0]).read_committed_changes(support.connect(cluster.urls[0])))
        except psycopg2.Error as error:
            return [f"the stream fails with {error.pgcode}: {str(error).splitlines()[0]}"]
        return [] if change_count == ROW_COUNT else [f"the stream has {change_count} changes; expected {ROW_COUNT}"]


def reproduce(is_control):
    with tempfile.TemporaryDirectory(prefix="snapshard-faults-") as directory:
        library = f"{directory}/libread_faults.so"
        subprocess.run(["cc", "-w", "-O1", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=FAULT_LIBRARY_SOURCE, text=True, check=True)
        rule_path = Path(directory) / "rule"
        os.environ.update(LD_PRELOAD=library, READ_FAULT_RULE=str(rule_path))
        return check_feed(fail_reads_during_scrub, rule_path, is_control) + check_feed(fail_reads_during_starts, rule_path, is_control)


support.run_reproduction(reproduce)
