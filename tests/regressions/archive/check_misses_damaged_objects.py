"""`archive check` prints "The archive is intact" for a base backup that cannot be restored, and omits other damaged objects.

Open: see the known issues in README.md.
Severity: wrong
Trigger: ordinary fault
Promise: R10: "`snapshard archive check LOCATION` reads every needed object, prints each gap or damaged object, and then exits with 1"
Expected: exit status 1, and the key of each damaged object.
Got: 1. With one flipped byte in the managers' chunk 0 of any base backup but the last, exit status 0 and "The archive is intact",
    while every restore to a time of that backup fails with XX001.
    2. Of a damaged chunk and two damaged log objects of one group, only the chunk is printed.
Cause: 1. src/archive/archive_check.cc:17 reads chunks through VisitChunks(), which starts at chunk 1 (src/archive/member_restore.cc:169).
    Chunk 0 is the ManagerState. Only the last backup's is read, by the final ListArchive().
    2. CheckBackup() returns at its first error, so it reports one defect for each pair of a group and a base backup.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import archive_support
import support
from archive_support import run_archive_command


def flip_middle_byte(path):
    """A second call repairs the file."""
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 0xFF
    path.write_bytes(content)


def check_archive(location, damaged_paths):
    """Damages the files, and returns a violation for each one that `archive check` does not name."""
    for path in damaged_paths:
        flip_middle_byte(path)
    result = run_archive_command("check", location, check=False)
    keys = [str(path.relative_to(location)) for path in damaged_paths]
    violations = [f"check exits with {result.returncode}, ends with {result.stdout.splitlines()[-1]!r}, and omits {key}"
                  for key in keys if key not in result.stdout]
    if not violations and result.returncode != int(bool(keys)):
        violations.append(f"check exits with {result.returncode} for {len(keys)} damaged objects")
    return violations


def reproduce(is_control):
    with archive_support.start_archived_cluster() as (source, location):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        target_time = archive_support.get_current_time()
        run_archive_command("backup", location)
        for entry_id in range(5):
            connection.execute("INSERT INTO entries VALUES (%s)", [entry_id])
            time.sleep(0.7)
        source.run_command("down")

        state_chunks = [] if is_control else sorted(location.glob("*/manager/chunks/*-0"))[:1]
        violations = check_archive(location, state_chunks)
        if violations:
            with archive_support.manage_new_cluster() as restored:
                result = run_archive_command("restore", location, "--dir", restored.directory, "--time", target_time, check=False)
            violations[0] += f"; a restore exits with {result.returncode}: {result.stdout.strip()}"
        for path in state_chunks:
            flip_middle_byte(path)

        last_chunk = sorted(location.glob("*/data-0/chunks/*-1"))[-1]
        log_objects = sorted(location.glob("*/data-0/log/*[0-9]"))
        return violations + check_archive(location, [] if is_control else [last_chunk, log_objects[-3], log_objects[-1]])


support.run_reproduction(reproduce)
