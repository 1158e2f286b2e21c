"""Shared code of the reproductions that damage the managers' last log frame."""

import os
import subprocess
import tempfile

import storage_support
import support

MARKER = "marker of the last commit"

# Fixes the time of the stop: a manager's log writes hang after the one that contains MARKER, and a data node's once any manager has written it.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t pwritev2(int descriptor, const struct iovec* buffers, int count, off_t offset, int flags) {
  static _Atomic int has_written_marker;
  char link[64], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", descriptor);
  readlink(link, path, sizeof path - 1);
  if (strstr(path, ".segment")) {
    while (has_written_marker || (strstr(path, "/data-0-") && access(FLAG_PATH, F_OK) == 0)) pause();
    has_written_marker = memmem(buffers->iov_base, buffers->iov_len, MARKER, strlen(MARKER)) != NULL;
    if (has_written_marker) close(creat(FLAG_PATH, 0600));
  }
  return ((__typeof__(&pwritev2))dlsym(RTLD_NEXT, "pwritev2"))(descriptor, buffers, count, offset, flags);
}
"""


def find_marker(path):
    return path.read_bytes().find(MARKER.encode())


def check_damaged_last_frame(is_control, damages_end_file):
    """Damages the frame of the last commit on three managers, or on two for the control. Returns the violations."""
    with tempfile.TemporaryDirectory(prefix="snapshard-faults-") as directory:
        subprocess.run(["cc", "-w", "-shared", "-fPIC", f'-DMARKER="{MARKER}"', f'-DFLAG_PATH="{directory}/flag"', "-x", "c", "-", "-o", f"{directory}/library.so"],
                       input=LIBRARY_SOURCE, text=True, check=True)
        os.environ["LD_PRELOAD"] = f"{directory}/library.so"
        with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
            del os.environ["LD_PRELOAD"]
            connection = support.connect(cluster.urls[0])
            connection.execute("CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE markers (id int)")
            cluster.run_command("wait", "--all")
            # The comment identifies the commit's frame in the managers' logs.
            connection.execute(f"BEGIN; INSERT INTO payments VALUES (1); COMMENT ON TABLE markers IS '{MARKER}'")
            connection.execute("COMMIT")
            paths = [storage_support.get_data_directory(cluster, name) / "log" / "000000000001.segment" for name in storage_support.MANAGERS]
            if not support.wait_until(lambda: all(find_marker(path) >= 0 for path in paths)):
                raise RuntimeError("not every manager has logged the commit")
            cluster.kill_all_nodes()
            support.wait_until(lambda: not any(node["pid"] for node in cluster.get_nodes()))
            for path in paths[:2] if is_control else paths:
                storage_support.flip_bit(path, find_marker(path))
                if damages_end_file:
                    end_path = path.with_name("end")
                    end_path.write_bytes(bytes(end_path.stat().st_size))
            storage_support.start_stopped_nodes(cluster)
            result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM payments")
            if isinstance(result, tuple):
                return [] if result == (1,) else [f"payments has {result[0]} rows; expected the acknowledged row"]
            has_error = any(storage_support.find_log_lines(cluster, name, "XX001") for name in storage_support.MANAGERS)
            return [] if has_error and not is_control else [f"the cluster does not serve: {result!r}"]
