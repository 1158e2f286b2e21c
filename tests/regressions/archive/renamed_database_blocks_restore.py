"""After the documented rename of the first database, new base backups keep the old name, and a restore refuses the current one.

Severity: promise
Trigger: plain use
Promise: R8; configuration.md: "To rename it, change the key and restart the coordinators". continuous-backup.md: "run `snapshard cluster init`
    with the source's number of groups and its database name".
Expected: a restore from a base backup that follows the rename accepts the source's name, and a local one has that name.
Got: the first exits with 1, because the archive has the old name. The second has the old name. If a further database has taken that name
    since, logins to it fail with 42P04, and the first database is unreachable until the operator edits cluster.toml.
Cause: a manifest's `database_name` is that of the manager primary's configuration at its start (BuildArchiveOptions()), and the
    procedure restarts no manager.
"""

import archive_support
import operator_support
import support


def reproduce(is_control):
    with archive_support.start_archived_cluster() as (source, location):
        operator_support.run_statements(source.urls[0], ["CREATE TABLE payments (id int)", "INSERT INTO payments VALUES (1)"])
        operator_support.write_settings(source.directory, database_name="wallet")
        source.run_command(*(["down"] if is_control else ["stop", "coordinator-0"]))
        source.run_command("up")
        operator_support.run_statements(source.run_command("url").stdout.split()[0], ["CREATE DATABASE snapshard"])
        archive_support.run_archive_command("backup", location)

        violations = []
        with archive_support.manage_new_cluster() as restored:
            restored.run_command("init", "--hosts", "127.0.0.1", "--groups", 1, "--coordinators", 1, "--database", "wallet",
                                 "--port", support.arguments.port + 60)
            result = archive_support.run_archive_command("restore", location, "--dir", restored.directory, "--host", "127.0.0.1",
                                                         "--latest", check=False)
            if result.returncode != 0:
                violations.append(f"the restore with the source's database name fails: {result.stdout.strip()}")
        with archive_support.start_restored_cluster(location, "--latest") as restored:
            outcome = operator_support.fetch_outcome(restored.urls[0], "SELECT current_database(), id FROM payments")
            if outcome != [("wallet", 1)]:
                violations.append(f"the local restore gives {outcome}; expected [('wallet', 1)]")
        return violations


support.run_reproduction(reproduce)
