"""A group whose three directories come from an old copy serves a debit without its credit.

Severity: wrong
Trigger: operator action
Promise: G1, G3 (docs/operations.md: "All three lose their data: the group does not form").
The lost commits themselves are outside the promises; only serving afterwards is the bug.
Expected: the group refuses to serve, because the manager has seen a later state of it.
Got: `cluster up` exits with 0, and the total of the accounts has changed.
Cause: the manager accepts the registration of a data primary (src/manager/manager_primary.cc)
without comparing its log position with one that the group has reported before.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import shutil

import operator_support
import support

TOTAL_QUERY = "SET statement_timeout = 5000; SELECT sum(balance) FROM accounts"


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        paths = sorted((cluster.directory / "data").glob("data-1-*"))[:2 if is_control else 3]
        operator_support.run_statements(url, [
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
            "INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 100) id"])
        cluster.run_command("down")
        for path in paths:
            shutil.copytree(path, path.with_suffix(".copy"))
        cluster.run_command("up")
        operator_support.run_statements(url, [
            "UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -99 ELSE 1 END"])
        cluster.run_command("down")
        for path in paths:
            shutil.rmtree(path)
            path.with_suffix(".copy").rename(path)
        cluster.run_command("up", "--timeout", 10, check=False)
        outcome = operator_support.fetch_outcome(url, TOTAL_QUERY)
        print(outcome)
        if isinstance(outcome, list) and outcome != [(10000,)]:
            return [f"the total is {outcome}; expected 10000 or an error"]
        return []


support.run_reproduction(reproduce)
