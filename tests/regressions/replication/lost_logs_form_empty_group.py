"""If all members of a group lose `log` and `store`, the group forms again and serves no rows.

Severity: wrong
Trigger: operator action
Promise: O8, G3 (docs/operations.md: "All three lose their data: the group does not form")
Expected: the group refuses to serve, so the query fails.
Got: `cluster up` and `cluster verify` exit with 0, and about half of the accounts are missing.
Removing only the directories named `log` has the same effect before the store's first flush.
Cause: src/cluster/data_directory.cc:89 reads `founding-member` at every start, and nothing removes
it, so src/replication/log_recovery.cc:112 lets an empty member vote as in a new cluster.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import shutil

import operator_support
import support

TOTAL_QUERY = "SET statement_timeout = 5000; SELECT sum(balance) FROM accounts"


def fetch_total_after_removal(directory_names, member_count):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
            "INSERT INTO accounts SELECT id, 10 FROM generate_series(1, 100) id"])
        cluster.run_command("down")
        for member in range(member_count):
            for name in directory_names:
                shutil.rmtree(cluster.directory / "data" / f"data-1-{member}" / name)
        cluster.run_command("up", "--timeout", 10, check=False)
        return operator_support.fetch_outcome(cluster.urls[0], TOTAL_QUERY)


def reproduce(is_control):
    violations = []
    for directory_names in (["log", "store"], ["log"]):
        outcome = fetch_total_after_removal(directory_names, 2 if is_control else 3)
        print(directory_names, outcome)
        if isinstance(outcome, list) and outcome != [(1000,)]:
            violations.append(f"without {directory_names} the total is {outcome}; expected 1000")
    return violations


support.run_reproduction(reproduce)
