"""A restore that is killed while it installs its members cannot be repeated, and its cluster does not start.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: R8: "You can repeat an interrupted restore."
Expected: the same command succeeds, and the cluster has the archived row.
Got: 'data directory ".../manager-0" has been prepared, started or restored; a restore needs an empty one'. The other members are
    still empty, so `cluster up` never serves either. The operator has to delete the data directories by hand.
Cause: src/cli/host_restore.cc:96 installs the staged members one after the other, with two renames, two directory syncs and a
    removal each, and OpenEmptyDirectory() (line 27) refuses the whole host if one member has "log" or "store". An I/O error in that
    loop has the same effect. The window grows with the host's number of members.
Repeats: 3 of 3 runs; control, which is killed while it stages the members, 0 of 2.
"""

import os
import subprocess
import time

import archive_support
import support

MAX_ATTEMPT_COUNT = 10


def kill_when_path_exists(command, path):
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                               preexec_fn=lambda: os.nice(19))
    deadline = time.monotonic() + 60
    while not os.path.exists(path) and time.monotonic() < deadline:
        pass
    process.kill()
    process.wait()


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=4) as (source, location):
        support.connect(source.urls[0]).execute("CREATE TABLE entries AS SELECT 1 AS id")
        time.sleep(archive_support.UPLOAD_DELAY_S)
        source.run_command("down")
        for _ in range(MAX_ATTEMPT_COUNT):
            with archive_support.manage_new_cluster() as restored:
                options = ["restore", location, "--dir", restored.directory, "--port", support.arguments.port + 60, "--latest"]
                data_directory = restored.directory / "data"
                kill_when_path_exists(archive_support.build_archive_command(*options),
                                      str(data_directory / "manager-0" / ("restore" if is_control else "store")))
                if (data_directory / "data-3-2/store").exists():
                    continue  # The restore ended before the signal.
                result = archive_support.run_archive_command(*options, check=False)
                if result.returncode != 0:
                    start = restored.run_command("up", "--timeout", 15, check=False)
                    return [f"the repeated restore exits with {result.returncode}: {result.stdout.strip()}; "
                            f"cluster up exits with {start.returncode}"]
                archive_support.start_nodes(restored)
                rows = support.connect(restored.urls[0]).execute("SELECT id FROM entries").fetchall()
                return [] if rows == [(1,)] else [f"the restored table has {rows}, expected [(1,)]"]
        raise RuntimeError(f"none of {MAX_ATTEMPT_COUNT} restores was interrupted")


support.run_reproduction(reproduce)
