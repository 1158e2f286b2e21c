"""After a restore of a cluster of the next release, a cluster that shares its archive location cannot be restored with its own release.

Severity: promise
Trigger: rare use
Promise: R8, O36; continuous-backup.md: "A restore ... needs only the archive", and several clusters can share a location.
Expected: a cluster that nobody has upgraded is restored by the release that it runs.
Got: "cluster version N is not supported". Testing the restore of a staging cluster of the next release is enough. From reading: with that binary,
    the restored cluster silently has the next version, which the hosts' previous package refuses.
Cause: the objects `id-ranges/N` belong to all clusters of a location, but have their writer's cluster version. CheckExclusiveCreation() and
    ReserveIdRange() (src/archive/restore_plan.cc) read them through ReadObjectBody(), which calls ActivateClusterVersion().
Repeats: 3 of 3 runs; control 0 of 2.

It needs snapshard_next_release (tests/next_release) beside --binary, or its path in NEXT_RELEASE_BINARY, and otherwise exits with 77.
"""

import os
import subprocess

import archive_support
import support


def restore_cluster(binary, location, cluster_id):
    with archive_support.manage_new_cluster() as restored:
        command = [binary, "archive", "restore", location, "--cluster-id", cluster_id, "--latest", "--dir", restored.directory,
                   "--port", str(support.arguments.port + 120)]
        return subprocess.run(command, text=True, capture_output=True, timeout=120)


def reproduce(is_control):
    next_binary = os.environ.get("NEXT_RELEASE_BINARY", support.arguments.binary.with_name("snapshard_next_release"))
    if not os.path.exists(next_binary):
        print(f"the script needs {next_binary}", flush=True)
        os._exit(77)
    staging_binary = support.arguments.binary if is_control else next_binary
    with (archive_support.start_archived_cluster(archive_interval_ms=100) as (production, location),
          support.start_cluster(1, 1, 1, port_offset=60, binary=staging_binary, archive_location=str(location), archive_interval_ms=100) as staging):
        staging_id = archive_support.get_cluster_id(staging)
        assert support.wait_until(lambda: any(location.glob(f"{staging_id}/manager/base/*[0-9]")), timeout_s=60), "staging has no base backup"
        result = restore_cluster(staging_binary, location, staging_id)
        assert result.returncode == 0, result.stderr
        result = restore_cluster(support.arguments.binary, location, archive_support.get_cluster_id(production))
    return [] if result.returncode == 0 else [f"the restore of the cluster that was not upgraded fails: {result.stderr.strip()}"]


support.run_reproduction(reproduce)
