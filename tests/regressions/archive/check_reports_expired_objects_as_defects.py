"""`archive check` reports defects in an intact archive if a base backup expires while it runs.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: R10: check "prints each gap or damaged object, and then exits with 1 if it found any".
Expected: exit status 0. Objects that expire on schedule are neither a gap nor damage.
Got: exit status 1 and "Defect: from base backup 2: could not open ...: No such file or directory". A second check succeeds.
Cause: CheckArchive() (src/cli/archive_commands.cc:70) lists the base backups once, and CheckGroupArchive() reads the oldest one last,
    without testing whether a missing object has expired. With the defaults, one backup expires each day, and a check reads 1.2 million
    log objects of the managers one after the other. A pause of the process stands for that duration here.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import archive_support
import support

MAX_ATTEMPT_COUNT = 10


def wait_until_chunk_is_open(process):
    """Returns False if the process exits first."""
    while process.poll() is None:
        with contextlib.suppress(OSError):
            if any("/chunks/" in os.readlink(path) for path in Path(f"/proc/{process.pid}/fd").iterdir()):
                return True
    return False


def reproduce(is_control):
    settings = {"archive_interval_ms": 100, "archive_backup_interval_s": 3, "archive_retention_s": 3600 if is_control else 5}
    with archive_support.start_archived_cluster(**settings) as (source, location):
        support.connect(source.urls[0]).execute(
            "CREATE TABLE entries AS SELECT n AS id, repeat(md5(n::text), 4) AS note FROM generate_series(1, 100000) n")
        time.sleep(8)
        for _ in range(MAX_ATTEMPT_COUNT):
            process = subprocess.Popen(archive_support.build_archive_command("check", location), text=True,
                                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            if not wait_until_chunk_is_open(process):
                continue
            process.send_signal(signal.SIGSTOP)
            time.sleep(5)  # Above archive_backup_interval_s.
            process.send_signal(signal.SIGCONT)
            output = process.communicate(timeout=60)[0]
            if process.returncode == 0:
                return []
            source.run_command("down")
            second_check = archive_support.run_archive_command("check", location, check=False)
            return [f"check exits with {process.returncode}, and a second one with {second_check.returncode}: {output!r}"]
        raise RuntimeError(f"none of {MAX_ATTEMPT_COUNT} checks was paused")


support.run_reproduction(reproduce)
