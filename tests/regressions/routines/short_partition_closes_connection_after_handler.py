"""If a coordinator's link to a group is interrupted for 3 s, a whole transaction whose function catches an exception gets FATAL 57P01 instead of a retry.

Severity: promise
Trigger: ordinary fault
Promise: G16. docs/locks.md closes the connection only after 5 s, "if the manager is unreachable too, or a link is only slow".
Expected: the transaction is retried and commits, as it does if the function catches no exception (the control).
Got: FATAL 57P01, "the manager or a data group has not confirmed the release of its locks", as soon as the link is open again.
Cause: the statement awaits ConfirmLockReleases() since 3dd7e254. ReleaseConfirmation::Call::IsConfirmed() stays false if its link has closed and the primary
  keeps its term, although that primary has answered. The session ends instead of aborting the attempt, which has lost its state on that group.
"""

import time

import support
from commit_support import start_query_string
from record_support import start_proxied_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0);
CREATE FUNCTION check_amount(amount int) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_sleep(1);
  RETURN 100 / amount > 0;
EXCEPTION WHEN division_by_zero THEN
  RETURN false;
END $$"""
INTERRUPTION_S = 3
ATTEMPT_COUNT = 3  # A handover during the interruption hides the bug.


def reproduce(is_control):
    with start_proxied_cluster(group_count=1, event_loop_count=1) as (cluster, proxy):
        client, observer = (support.connect(url) for url in cluster.urls)
        observer.execute(SCHEMA)
        for _ in range(ATTEMPT_COUNT):
            call = start_query_string(client, f"BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1; SELECT check_amount({int(is_control)}); COMMIT", delay_s=0.6)
            proxy.hold_flows(sender="coordinator-0", receiver="data")
            time.sleep(INTERRUPTION_S)
            proxy.release_flows(sender="coordinator-0", receiver="data")
            response = call.result(60)
            if response.sqlstate is not None:
                return [f"the transaction gave {response.sqlstate}: {response.message}"]
        assert support.fetch_value(observer, "SELECT balance FROM accounts") == ATTEMPT_COUNT
    return []


support.run_reproduction(reproduce)
