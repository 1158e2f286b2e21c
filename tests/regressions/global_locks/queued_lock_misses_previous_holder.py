"""A row lock that waited for a reconnection misses the previous holder, and overdraws an account.

Severity: loss
Trigger: rare fault
Promise: G9, G1
Expected: of two withdrawals of the whole balance under FOR UPDATE, one inserts a row.
Got: both commit, and the balance is -100.
Cause: a result over 64 KiB makes a whole transaction confirm its snapshot while its next
  statement, which was started early, is queued for a closed link. That request is not a
  participant, so ConfirmSnapshot() (src/coordinator/transaction/distributed_transaction.cc:122)
  does not wait for it. Its response sets needs_new_snapshot while the manager's reply is in
  transit, and line 135 clears that flag, although the snapshot precedes the lock.
Repeats: 4 of 4 runs; control 0 of 2.
"""

import time

import support
from commit_support import create_accounts, open_transaction, run_query_string, start_query_string
from record_support import start_proxied_cluster

DATA_LINK = {"sender": "coordinator-0", "receiver": "data-1"}
MANAGER_REPLIES = {"receiver": "coordinator-0", "service": "session"}


def format_withdrawal(account_id, entry_id):
    return f"""SELECT 1 FROM accounts WHERE id = {account_id} FOR UPDATE;
        INSERT INTO entries SELECT {entry_id}, -100 FROM entries HAVING sum(amount) >= 100"""


def reproduce(is_control):
    with start_proxied_cluster(event_loop_count=1) as (cluster, proxy):
        first, second = (support.connect(url) for url in cluster.urls)
        other_id, account_id = (ids[0] for ids in create_accounts(first))
        first.execute("CREATE TABLE entries (id int PRIMARY KEY, amount int)")
        first.execute("INSERT INTO entries VALUES (0, 100)")
        large_read = f"SELECT repeat('x', 70000) FROM accounts WHERE id = {other_id} FOR UPDATE"
        holder = open_transaction(cluster.urls[1], large_read)
        proxy.hold_flows(**DATA_LINK)
        if not is_control:
            proxy.reset_flows(**DATA_LINK)
        time.sleep(0.1)
        future = start_query_string(
            first, f"BEGIN; {large_read}; {format_withdrawal(account_id, 1)}; COMMIT")
        proxy.hold_flows(**MANAGER_REPLIES)
        holder.execute("COMMIT")
        time.sleep(0.2)
        print(run_query_string(second, format_withdrawal(account_id, 2)))
        proxy.release_flows(**DATA_LINK)
        time.sleep(0.2)
        proxy.release_flows(**MANAGER_REPLIES)
        response = future.result(40)
        print(response.command_tags, response.message)
        balance = support.fetch_value(second, "SELECT sum(amount) FROM entries")
        return [f"the balance is {balance}, expected at least 0"] if balance < 0 else []


support.run_reproduction(reproduce)
