"""After `cluster down` has exited with 0, the archive lacks the last acknowledged commits, so a planned move by `--latest` loses them.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: none to the letter: docs/continuous-backup.md allows the loss of about a second only for "the loss of a whole site".
Expected: a clean stop uploads the rest of the log, as PostgreSQL's does, or reports that it could not.
Got: the stop and the restore exit with 0, and the restored table lacks rows.
Cause: from reading only: a node that stops does not wait for its last upload.
Repeats: 3 of 3 runs; control, with 3 s before the stop, 0 of 2.
"""

import time

import archive_support
import support


def reproduce(is_control):
    violations = []
    for attempt_index in range(3):
        with archive_support.start_archived_cluster(group_count=2) as (cluster, location):
            with support.connect(cluster.urls[0]) as connection:
                connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
                row_count, deadline = 0, time.monotonic() + 2 + 0.17 * attempt_index
                while time.monotonic() < deadline:
                    row_count += connection.execute("INSERT INTO payments VALUES (%s)", [row_count]).rowcount
            time.sleep(archive_support.UPLOAD_DELAY_S if is_control else 0)
            cluster.run_command("down")
            with archive_support.start_restored_cluster(location, "--latest") as restored:
                restored_row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM payments")
        if restored_row_count != row_count:
            violations.append(f"the restored cluster has {restored_row_count} of {row_count} acknowledged rows")
    return violations


support.run_reproduction(reproduce)
