"""A whole transaction reports 08007 at its first UPDATE instead of at COMMIT, so ROLLBACK TO succeeds for committed writes, and a transfer is paid twice.

Severity: loss
Trigger: rare fault
Promise: G19, Q1, P5
Expected: 08007 ends the transaction at COMMIT and leaves the session idle. Writes that ROLLBACK TO or ROLLBACK has undone are not stored.
Got: "BEGIN; SAVEPOINT s; UPDATE; UPDATE; COMMIT", with the manager silent for 15 s, returns BEGIN, SAVEPOINT, then 08007 with the
  status "in a failed transaction". The transfer commits. ROLLBACK TO s succeeds, and the repeated statements commit it again.
Cause: src/coordinator/session/protocol/session.cc:232-237 applies RewindToFail() to 08007 too: it runs BEGIN and SAVEPOINT again
  and fails the first query, after the commit was sent. distributed_transaction.cc:282 avoids that only for a transaction without
  an undecided predecessor on a hot row, a read of a rarely written table (used here) or a catalog read. SQL simulation seed 5818.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import time

import support
from commit_support import create_accounts, open_transaction, run_query_string, start_query_string


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        client = support.connect(url)
        create_accounts(client, group_count=1)
        client.execute("CREATE TABLE fees (id int PRIMARY KEY, amount int); INSERT INTO fees VALUES (1, 0)")
        managers = cluster.get_nodes(role="manager")
        time.sleep(1)
        # The transfer waits for both: the commit outdates its snapshot, and the blocker delays its COMMIT until the managers are paused.
        committer = open_transaction(url, "UPDATE accounts SET balance = balance WHERE id = 1")
        blocker = open_transaction(url, "UPDATE accounts SET balance = balance WHERE id = 2")
        fee = "0" if is_control else "(SELECT amount FROM fees WHERE id = 1)"
        transfer = (f"UPDATE accounts SET balance = balance - 10 - {fee} WHERE id = 1; "
                    "UPDATE accounts SET balance = balance + 10 WHERE id = 2")
        future = start_query_string(client, f"BEGIN; SAVEPOINT s; {transfer}; COMMIT")
        committer.execute("COMMIT")
        time.sleep(0.3)
        for manager in managers:
            cluster.send_signal(manager, signal.SIGSTOP)
        blocker.close()
        response = future.result(60)
        for manager in managers:
            cluster.send_signal(manager, signal.SIGCONT)
        print(response, client.info.transaction_status.name)
        time.sleep(5)
        observer = support.connect(url)
        if run_query_string(client, "ROLLBACK TO s").sqlstate is not None:
            return []
        repetition = run_query_string(client, f"{transfer}; COMMIT")
        balance = support.fetch_value(observer, "SELECT balance FROM accounts WHERE id = 2")
        expected_balance = 100 if repetition.sqlstate else 110
        if balance == expected_balance:
            return []
        return [f"{response.sqlstate} followed the completions {response.command_tags} and ROLLBACK TO succeeded; "
                f"after one repetition the balance is {balance}, expected {expected_balance}"]


support.run_reproduction(reproduce)
