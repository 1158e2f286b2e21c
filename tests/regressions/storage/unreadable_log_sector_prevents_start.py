"""A member that has "repaired" an unreadable sector of its log never starts again, so its group does not resume after a restart of all nodes.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: O35, G2, and invariant 10 of src/replication/README.md: a damaged log is discarded, "so a start skips the damage".
Expected: the member has logged "discarded the damaged log" and reports replication_is_damaged 0, so it starts, as it does after a flipped bit in that sector.
Got: every start exits with "Input/output error", although both peers are intact and no entry of that sector is needed. The group waits for all three members, until an
operator empties the directory.
Cause: the scrub counts a failed read as damage (src/replication/scrubber.cc:92-100), and the repair leaves the sector in a segment that stays in use.
LogReplay::ReplaySegment() (log_recovery.cc:36) reads each segment whole, and returns its error. Only a store has a rule for repeated read failures.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import storage_support
import support

DAMAGED_MEMBER = "data-0-2"
SECTOR_OFFSET = 4096

# While the marker exists, a read of the sector fails in the file that the marker is a hard link to. A write to the sector removes the marker.
FAULT_LIBRARY_SOURCE = rf"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static int overlaps_bad_sector(int descriptor, off_t offset, size_t size) {{
  struct stat marker, file;
  return offset < {SECTOR_OFFSET} + 512 && offset + size > {SECTOR_OFFSET} && stat(getenv("BAD_SECTOR_MARKER"), &marker) == 0 &&
         fstat(descriptor, &file) == 0 && file.st_dev == marker.st_dev && file.st_ino == marker.st_ino;
}}

#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {{
  return overlaps_bad_sector(descriptor, offset, size) ? (errno = EIO, -1) : CALL_NEXT(pread, descriptor, buffer, size, offset);
}}
ssize_t pwritev2(int descriptor, const struct iovec* buffers, int count, off_t offset, int flags) {{
  if (overlaps_bad_sector(descriptor, offset, buffers->iov_len)) unlink(getenv("BAD_SECTOR_MARKER"));
  return CALL_NEXT(pwritev2, descriptor, buffers, count, offset, flags);
}}
"""


def check_restart(marker_path, is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, scrub_interval_s=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        for row_id in range(100):
            connection.execute("INSERT INTO entries VALUES (%s, repeat('x', 200))", [row_id])
        path = min((storage_support.get_data_directory(cluster, DAMAGED_MEMBER) / "log").glob("*.segment"))
        if is_control:
            storage_support.flip_bit(path, SECTOR_OFFSET)
        else:
            os.link(path, marker_path)
        node = storage_support.get_node(cluster, DAMAGED_MEMBER)
        if not support.wait_until(lambda: storage_support.get_metric(node, "snapshard_replication_damage_detections_total") > 0
                                  and storage_support.get_metric(node, "snapshard_replication_is_damaged") == 0):
            return [f"{DAMAGED_MEMBER} has not repaired its log within 30 s"]
        cluster.kill_all_nodes()
        storage_support.supervise_until_recovered(cluster, timeout_s=15)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries", timeout_s=5)
        if result == (100,):
            return []
        start_error = cluster.run_command("start", DAMAGED_MEMBER, check=False).stderr.strip()
        return [f"after the restart, count(*) gives {result!r}; expected 100: {start_error}"]


def reproduce(is_control):
    with (tempfile.TemporaryDirectory(prefix="snapshard-faults-") as library_directory,
          tempfile.TemporaryDirectory(prefix="snapshard-faults-", dir=support.arguments.parent_directory) as marker_directory):
        library = f"{library_directory}/libbad_sector.so"
        subprocess.run(["cc", "-w", "-O1", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=FAULT_LIBRARY_SOURCE, text=True, check=True)
        marker_path = Path(marker_directory) / "marker"
        os.environ.update(LD_PRELOAD=library, BAD_SECTOR_MARKER=str(marker_path))
        return check_restart(marker_path, is_control)


support.run_reproduction(reproduce)
