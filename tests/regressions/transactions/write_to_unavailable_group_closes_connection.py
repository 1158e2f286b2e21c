"""An autocommit write that is sent in the first seconds of a group's outage closes the connection with 57P01 instead of failing with 57P03 or 57014.

Severity: promise
Trigger: ordinary fault
Promise: O16, C10. docs/guarantees.md: "a statement that needs it fails with 57P03 after 30 s".
Expected: 57P03, or 57014 under a statement_timeout, on a connection that stays open.
Got: FATAL 57P01, 5 s later. After an autocommit write, docs/guarantees.md makes that an unknown outcome.
Cause: ConfirmLockReleases() awaits the group to which the request was sent, although that group can serve no other session either.
docs/locks.md describes the 57P01, but docs/guarantees.md, docs/operations.md and docs/clients.md have no such exception.
"""

import signal

import support
from commit_support import create_accounts, is_connection_alive, start_query_string

EXPECTED_SQLSTATES = {"1s": "57014", "0": "57P03"}  # By statement_timeout.


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        account_id = create_accounts(support.connect(cluster.urls[0]))[1][0]
        clients = {timeout: support.connect(cluster.urls[0]) for timeout in EXPECTED_SQLSTATES}
        for timeout, client in clients.items():
            client.execute(f"SET statement_timeout = '{timeout}'")
        for node in cluster.get_nodes():
            if node["name"].startswith("data-1-"):
                cluster.send_signal(node, signal.SIGSTOP)
        action = "SELECT balance FROM accounts" if is_control else "UPDATE accounts SET balance = 5"
        requests = [(client, EXPECTED_SQLSTATES[timeout], start_query_string(client, f"{action} WHERE id = {account_id}", delay_s=0))
                    for timeout, client in clients.items()]
        violations = []
        for client, expected, future in requests:
            outcome = future.result(90).sqlstate, is_connection_alive(client)
            if outcome != (expected, True):
                violations.append(f"expected {expected} on an open connection, got {outcome[0]} and is_open = {outcome[1]}")
        return violations


support.run_reproduction(reproduce)
