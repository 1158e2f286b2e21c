"""A whole transaction that fails on an undecided version returns results that fit no snapshot.

Severity: wrong
Trigger: a slow group
Promise: P2
Expected: a transaction that fails on the first writer's version also sees the second writer, which committed earlier.
Got: the balance without the second writer's update, and then 23514.
Cause: Request::Finish() released all locks of the failed transaction, although its predecessor was undecided.
"""

import signal

import support
from commit_support import list_group_ids, open_transaction, run_query_string, start_query_string


def format_addition(account_id, amount):
    return f"UPDATE accounts SET balance = balance + {amount} WHERE id = {account_id} RETURNING balance;"


def reproduce(is_control):
    with support.start_cluster(group_count=2) as cluster:
        url = cluster.urls[0]
        first_writer, victim, second_writer = (support.connect(url) for _ in range(3))
        victim.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0))")
        victim.execute("INSERT INTO accounts SELECT generate_series(1, 20), 100")
        hot_id, cold_id = list_group_ids(victim, "accounts", 0)[:2]
        delayed_id = list_group_ids(victim, "accounts", 1)[0]
        standbys = [] if is_control else cluster.get_nodes(role="data", group=1, state="standby")
        holder = open_transaction(url, format_addition(hot_id, 0))
        # The first writer takes both rows in a chain, and passes the hot one on while its other vote is delayed.
        run_query_string(holder, format_addition(delayed_id, 0))
        first = start_query_string(first_writer, format_addition(delayed_id, 90) + format_addition(hot_id, -90))
        for standby in standbys:
            cluster.send_signal(standby, signal.SIGSTOP)
        start_query_string(holder, "ROLLBACK", 0.08)
        failed = start_query_string(victim, format_addition(cold_id, 50) + format_addition(hot_id, -50), 0.08)
        second = start_query_string(second_writer, format_addition(cold_id, 1000), 0.15)
        is_second_before_first = second.done() and not first.done()
        for standby in standbys:
            cluster.send_signal(standby, signal.SIGCONT)
        response = failed.result(40)
        print(response, is_second_before_first)
        if is_second_before_first and len(response.row_sets) == 1 and response.get_integer(0) == 150:
            return [f"the failed transaction saw only the later of two commits: {response}"]
        return []


support.run_reproduction(reproduce)
