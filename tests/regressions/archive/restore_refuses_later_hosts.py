"""If the new configuration has the archive_location, the documented restore is refused on every host after the managers' hosts.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: R8: "run this on each" host: `archive restore`, then `cluster up`. "The first host records the chosen point in the archive, and
    the others restore the same one." The new cluster "may use the same location".
Expected: each host restores its members, and the cluster has the archived row.
Got: once two managers run, each further restore exits with 1: "cluster ... has written to the archive; a restore needs the
    configuration of a new cluster". The data groups on those hosts can never be restored, so the operator has to begin again with
    a new configuration, on all hosts.
Cause: RegisterRestore() (src/archive/restore_plan.cc:240) refuses a cluster whose managers have written a head, even if its recorded
    plan has this source and target, and this host's directories are empty. The managers archive without waiting for the groups.
    A standby always has the location, so it is affected if one host is late. Only its manual says to start no host before the last restore.
Repeats: 3 of 3 runs; control, without archive_location, 0 of 2.
"""

import time

import archive_support
import support

MANAGER_HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
DATA_HOSTS = ["127.0.0.4", "127.0.0.5", "127.0.0.6"]
HOST_DELAY_S = 2  # Between the commands on two hosts.


def reproduce(is_control):
    with archive_support.start_archived_cluster() as (source, location), archive_support.manage_new_cluster() as restored:
        source_id = archive_support.get_cluster_id(source)
        support.connect(source.urls[0]).execute("CREATE TABLE entries AS SELECT 1 AS id")
        time.sleep(archive_support.UPLOAD_DELAY_S)
        source.kill_all_nodes()

        restored.run_command("init", "--hosts", ",".join(DATA_HOSTS), "--manager-hosts", ",".join(MANAGER_HOSTS),
                             "--groups", 1, "--coordinators", 1, "--event-loops", 1, "--port", support.arguments.port + 60)
        if not is_control:
            path = restored.directory / "cluster.toml"
            path.write_text(f'archive_location = "{location}"\n' + path.read_text())
        violations = []
        for host in MANAGER_HOSTS + DATA_HOSTS:
            result = archive_support.run_archive_command("restore", location, "--cluster-id", source_id, "--dir", restored.directory,
                                                         "--host", host, "--latest", check=False)
            if result.returncode != 0:
                violations.append(f"the restore on {host} exits with {result.returncode}: {result.stdout.strip()}")
                continue
            restored.run_command("up", "--host", host)
            time.sleep(HOST_DELAY_S)
        if violations:
            return violations
        restored.run_command("wait")
        rows = support.connect(restored.run_command("url").stdout.split()[0]).execute("SELECT id FROM entries").fetchall()
        return [] if rows == [(1,)] else [f"the restored table has {rows}, expected [(1,)]"]


support.run_reproduction(reproduce)
