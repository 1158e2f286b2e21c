"""Managers whose three directories come from an old copy issue transaction IDs a second time.

Severity: wrong
Trigger: operator action
Promise: P4, G1, G3 (docs/operations.md: "All three lose their data: the group does not form").
The lost commits themselves are outside the promises; only serving afterwards is the bug.
Expected: the managers refuse to serve, because the data groups have seen later IDs.
Got: pg_current_xact_id() returns an ID that is not above one of a committed transaction.
Cause: the manager (src/manager/manager_primary.cc) serves coordinators without comparing its state
with the highest ID and snapshot version that the data groups have stored.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import shutil

import operator_support
import support

ID_QUERY = "SET statement_timeout = 5000; SELECT txid_current()"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        paths = sorted((cluster.directory / "data").glob("manager-*"))[:2 if is_control else 3]
        operator_support.run_statements(url, ["CREATE TABLE payments (id bigint)"])
        cluster.run_command("down")
        for path in paths:
            shutil.copytree(path, path.with_suffix(".copy"))
        cluster.run_command("up")
        operator_support.run_statements(url, ["INSERT INTO payments VALUES (txid_current())"] * 500)
        [(last_id,)] = operator_support.fetch_outcome(url, "SELECT max(id) FROM payments")
        cluster.run_command("down")
        for path in paths:
            shutil.rmtree(path)
            path.with_suffix(".copy").rename(path)
        cluster.run_command("up", "--timeout", 10, check=False)
        outcome = operator_support.fetch_outcome(url, ID_QUERY)
        print(outcome)
        if isinstance(outcome, list) and outcome[0][0] <= last_id:
            return [f"the next ID is {outcome[0][0]}; expected one above {last_id} or an error"]
        return []


support.run_reproduction(reproduce)
