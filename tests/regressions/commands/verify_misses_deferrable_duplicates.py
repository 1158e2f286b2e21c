"""`cluster verify` exits with 0 although two rows have one key of a DEFERRABLE unique constraint.

Severity: promise
Trigger: operator action
Promise: O26 ("Two rows with one key, also on different groups")
Expected: exit status 1, as for the control, whose constraint is not deferrable.
Got: exit status 0. An old copy of one group's directories creates the duplicates; once such a group
refuses to serve, this script passes without proving a fix.
Cause: src/verify/table_verifier.cc:130 finds duplicates only through an index that cannot hold
them, and the index of a deferrable constraint is not `is_unique`. f3ce196 has a fix and a test.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import shutil

import operator_support
import support

DUPLICATE_QUERY = "SELECT count(*) - count(DISTINCT seat) FROM tickets"


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        paths = list((cluster.directory / "data").glob("data-1-*"))
        timing = "" if is_control else "DEFERRABLE"
        operator_support.run_statements(url, [
            f"CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE {timing})",
            "INSERT INTO tickets SELECT id, id FROM generate_series(1, 20) id"])
        cluster.run_command("down")
        for path in paths:
            shutil.copytree(path, path.with_suffix(".copy"))
        cluster.run_command("up")
        operator_support.run_statements(url, ["UPDATE tickets SET seat = seat + 20",
                                              "UPDATE tickets SET seat = seat - 19"])
        cluster.run_command("down")
        for path in paths:
            shutil.rmtree(path)
            path.with_suffix(".copy").rename(path)
        cluster.run_command("up", "--timeout", 10, check=False)
        if cluster.run_command("verify", "--timeout", 10, check=False).returncode != 0:
            return []
        [(count,)] = operator_support.fetch_outcome(url, DUPLICATE_QUERY)
        return [f"verify exited with 0, but {count} keys are duplicated"] if count else []


support.run_reproduction(reproduce)
