"""The creation of a local standby cannot be repeated if it was interrupted just after it had written cluster.toml.

Severity: promise
Trigger: rare fault
Promise: R8: "You can repeat an interrupted restore." standby.md: on one machine, the restore needs no configuration.
Expected: the same command succeeds, and the standby has the archived row.
Got: exit status 1 and "a standby needs the source's archive_location in .../cluster.toml".
Cause: RestoreCluster() wrote cluster.toml without the archive's settings, and CopyArchiveSettings() then rewrote it. A repetition found
    the file and skipped both steps.
Control: the command is killed before it writes cluster.toml.
"""

import os
import signal
import subprocess
import tempfile

import archive_support
import support

# Preloaded, it kills the process once it has renamed a file to $LAST_RENAME_TARGET.
LIBRARY_SOURCE = """
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int rename(const char* source, const char* target) {
  int result = renameat(AT_FDCWD, source, AT_FDCWD, target);
  if (strcmp(target, getenv("LAST_RENAME_TARGET")) == 0) raise(SIGKILL);
  return result;
}"""


def kill_after_rename(command, target):
    with tempfile.TemporaryDirectory() as directory:
        library = f"{directory}/libkill_after_rename.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=LIBRARY_SOURCE, text=True, check=True)
        result = subprocess.run(command, env={**os.environ, "LD_PRELOAD": library, "LAST_RENAME_TARGET": str(target)}, timeout=120)
    if result.returncode != -signal.SIGKILL:
        raise RuntimeError(f"the restore exited with {result.returncode} without a rename to {target}")


def reproduce(is_control):
    with archive_support.start_archived_cluster() as (source, location), archive_support.manage_new_cluster() as standby:
        support.connect(source.urls[0]).execute("CREATE TABLE entries AS SELECT 1 AS id")
        options = ["restore", location, "--dir", standby.directory, "--port", support.arguments.port + 60, "--latest", "--standby"]
        archive_support.run_archive_command("backup", location)
        kill_after_rename(archive_support.build_archive_command(*options), standby.directory / ("server.key" if is_control else "cluster.toml"))
        result = archive_support.run_archive_command(*options, check=False)
        if result.returncode != 0:
            return [f"the repeated restore exits with {result.returncode}: {result.stdout.strip()}"]
        archive_support.start_nodes(standby)
        rows = support.connect(standby.urls[0]).execute("SELECT id FROM entries").fetchall()
        return [] if rows == [(1,)] else [f"the standby's table has {rows}, expected [(1,)]"]


support.run_reproduction(reproduce)
