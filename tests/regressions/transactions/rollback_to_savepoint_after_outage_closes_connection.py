"""After a partition of a group from the other nodes has ended, ROLLBACK TO SAVEPOINT closes the connection with 57P01 instead of failing with 40001.

Severity: promise
Trigger: ordinary fault
Promise: docs/locks.md closes the connection only "if the manager is unreachable too, or a link is only slow".
Expected: success or 40001 on a connection that stays open, as with ROLLBACK (the control).
Got: FATAL 57P01 at once, "the manager or a data group has not confirmed the release of its locks".
Cause: the rollback of the timed-out statement leaves a ReleaseConfirmation in TransactionBlock::row_lock_release_. Its call has lost a link, so
  IsConfirmed() stays false if the primary keeps its term. ROLLBACK TO fails before it replaces that object, and the error awaits it again.
Repeats: 3 of 5 single attempts. A handover during the partition hides it, so the script makes several.
"""

import time

import support
from commit_support import create_accounts, run_query_string
from links_support import CLIENT_HOST, HOSTS, add_filter_rule, run_on_host, start_multi_host_cluster

DATA_HOSTS = HOSTS[3:6]
ATTEMPT_COUNT = 5


def run_attempt(observer, client, is_control):
    client.execute("BEGIN; SELECT count(*) FROM accounts; SAVEPOINT before_update; SET LOCAL statement_timeout = '1s'")
    # The members still reach each other, so the primary can keep its term.
    for host in DATA_HOSTS:
        add_filter_rule(host, f"ip saddr != {{ {', '.join([CLIENT_HOST, *DATA_HOSTS])} }} drop")
    update = run_query_string(client, "UPDATE accounts SET balance = 8 WHERE id = 1")
    for host in DATA_HOSTS:
        run_on_host(host, "nft", "delete", "table", "ip", "faults")
    if update.sqlstate != "57014":
        raise RuntimeError(f"the UPDATE gave {update.sqlstate}: {update.message}; expected 57014")
    observer.execute("SELECT sum(balance) FROM accounts")
    time.sleep(2)
    statement = "ROLLBACK" if is_control else "ROLLBACK TO before_update"
    response = run_query_string(client, statement)
    if run_query_string(client, "ROLLBACK").sqlstate is not None:
        return [f"{statement} closed the connection after the partition: {response.message}"]
    return []


def reproduce(is_control):
    with start_multi_host_cluster(1, [HOSTS[6]], data_hosts=DATA_HOSTS, event_loop_count=1) as cluster:
        observer, client = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        create_accounts(observer, group_count=1)
        for _ in range(ATTEMPT_COUNT):
            if violations := run_attempt(observer, client, is_control):
                return violations
        return []


support.run_reproduction(reproduce)
