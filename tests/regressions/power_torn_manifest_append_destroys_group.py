"""After a power loss that tears an unflushed append to the MANIFEST, a member discards its store and deletes its log; if that happens on all three members, the group's data is gone.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: G2, P1
Expected: no flushed byte has changed, so each member ignores the incomplete record, replays its log, and the group serves every acknowledged row.
Got: each member logs "checksum mismatch", moves its store to store/damaged and removes its log segments. All three stay recovering.
Cause: an append crosses a 4 KiB boundary; the file size and the first block are durable, and the second block reads as zeros. The script simulates
that state; default ext4 under concurrent fsyncs journaled a size beyond an unwritten extent in 11 of 65 such appends. cmake/rocksdb.cmake:43-46 accepts
zeros only from a record's header on, so DB::Open reports corruption, src/storage/rocksdb_store.cc:127-136 opens an empty store, and
src/replication/log_recovery.cc:125-133 removes the log. Keeping the log does not suffice, because it is truncated. Managers use the same code.
Repeats: 5 of 5 runs; control 0 of 4.
"""

import os
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

import psycopg

import support

MEMBERS = ["data-0-0", "data-0-1", "data-0-2"]
BLOCK_SIZE = 4096

# Once the file "armed" exists, the first flush of a MANIFEST append that crosses a block boundary never returns.
# The library writes the boundary and the path of the MANIFEST to <pid>.pending.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  static long flushed_size;
  char name[512], path[512] = "";
  struct stat attributes;
  sprintf(name, "/proc/self/fd/%d", descriptor);
  readlink(name, path, sizeof path - 1);
  if (strstr(path, "/data-0-") && strstr(path, "/current/MANIFEST-") && fstat(descriptor, &attributes) == 0) {
    const long boundary = (flushed_size / 4096 + 1) * 4096;
    sprintf(name, "%s/armed", getenv("POWER_DIRECTORY"));
    if (attributes.st_size > boundary && access(name, F_OK) == 0) {
      sprintf(name, "%s/%d.pending", getenv("POWER_DIRECTORY"), getpid());
      FILE* file = fopen(name, "w");
      fprintf(file, "%ld %s", boundary, path);
      fclose(file);
      for (;;) pause();
    }
    flushed_size = attributes.st_size;
  }
  return syscall(SYS_fdatasync, descriptor);
}
"""


def insert_rows(url, acknowledged_ids, stop_event):
    try:
        with support.connect(url) as connection:
            for row_id in range(1500):
                if stop_event.wait(0.01):
                    return
                connection.execute("INSERT INTO entries VALUES (%s, %s)", (row_id, os.urandom(50_000).hex()))
                acknowledged_ids.add(row_id)
    except psycopg.Error:
        pass


def fetch_ids(url):
    """Returns the stored IDs, or None if the group does not serve."""
    try:
        with support.connect(url, options="-c statement_timeout=2000") as connection:
            return {row[0] for row in connection.execute("SELECT id FROM entries")}
    except psycopg.Error:
        return None


def reproduce(is_control):
    with tempfile.TemporaryDirectory(prefix="snapshard-power-") as directory_name:
        directory = Path(directory_name)
        subprocess.run(["cc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", directory / "library.so"], input=LIBRARY_SOURCE, text=True, check=True)
        os.environ.update(LD_PRELOAD=str(directory / "library.so"), POWER_DIRECTORY=directory_name)
        # With store_flush_mb=1 the log is truncated early, and the members append to their MANIFESTs at nearly the same time.
        with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
            del os.environ["LD_PRELOAD"]
            url, nodes = cluster.urls[0], cluster.get_nodes()
            support.connect(url).execute("CREATE TABLE entries (id int PRIMARY KEY, payload text)")
            acknowledged_ids, stop_event = set(), threading.Event()
            writer = threading.Thread(target=insert_rows, args=(url, acknowledged_ids, stop_event), daemon=True)
            writer.start()
            first_segments = [cluster.directory / "data" / name / "log" / "000000000001.segment" for name in MEMBERS]
            if not support.wait_until(lambda: not any(path.exists() for path in first_segments)):
                raise RuntimeError("the members did not truncate their logs")
            (directory / "armed").touch()
            if not support.wait_until(lambda: sum(path.stat().st_size > 0 for path in directory.glob("*.pending")) == len(MEMBERS)):
                raise RuntimeError("not every member appended across a block boundary of its MANIFEST")

            for node in nodes:
                cluster.send_signal(node, signal.SIGKILL)
            stop_event.set()
            writer.join()
            support.wait_until(lambda: not any(node["pid"] for node in cluster.get_nodes()))
            # The append's first block reached the disk, and its second did not. In the control, neither did the new file size.
            for pending_path in directory.glob("*.pending"):
                boundary, manifest_path = pending_path.read_text().split(" ", 1)
                size = os.path.getsize(manifest_path)
                print(f"discarding the unflushed bytes {boundary} to {size} of {os.path.relpath(manifest_path, cluster.directory)}")
                os.truncate(manifest_path, int(boundary))
                if not is_control:
                    os.truncate(manifest_path, size)

            for node in nodes:
                cluster.run_command("start", node["name"], check=False)
            support.wait_until(lambda: fetch_ids(url) is not None, 30)
            stored_ids = fetch_ids(url)
            for name in MEMBERS:
                for line in (cluster.directory / "logs" / f"{name}.log").read_text().splitlines():
                    if "damaged" in line or "discarding" in line or "Corruption" in line:
                        print(line)
            if stored_ids is None:
                states = [node["state"] for node in cluster.get_nodes() if node["name"] in MEMBERS]
                return [f"none of {len(acknowledged_ids)} acknowledged rows is served 30 s after the restart; the members are {states}"]
            missing_ids = acknowledged_ids - stored_ids
            return [f"{len(missing_ids)} of {len(acknowledged_ids)} acknowledged rows are missing"] if missing_ids else []


support.run_reproduction(reproduce)
