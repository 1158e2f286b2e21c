"""FOR UPDATE SKIP LOCKED waits for a row of a replicated table, if a foreign key check locks it between the probe and the lock.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use (the script lengthens the interval by pausing a third group)
Promise: G24
Expected: the statement returns or skips the row without waiting for the inserting transaction.
Got: it waits until that transaction ends; here statement_timeout gives 57014.
Cause: src/sql/planner/modification_nodes.cc probes the lock on every replica, and then locks them in a second round trip,
  which waits on all replicas but the first.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal

import support
from commit_support import create_accounts, start_query_string

ATTEMPT_COUNT = 8


def reproduce(is_control):
    with support.start_cluster(group_count=3) as cluster:
        worker, inserter = (support.connect(url, options="-c statement_timeout=5000") for url in cluster.urls)
        payment_id = create_accounts(worker, group_count=3)[1][0]
        worker.execute("CREATE TABLE currencies (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION")
        worker.execute("CREATE TABLE payments (id int PRIMARY KEY, currency_id int REFERENCES currencies)")
        for currency_id in range(ATTEMPT_COUNT):
            worker.execute(f"INSERT INTO currencies VALUES ({currency_id})")
            insertion = f"BEGIN; INSERT INTO payments VALUES ({payment_id}, {currency_id})"
            if is_control:
                inserter.execute(insertion)
            members = cluster.get_nodes(group=2)
            for member in members:
                cluster.send_signal(member, signal.SIGSTOP)
            claim = start_query_string(worker, f"SELECT id FROM currencies WHERE id = {currency_id} FOR UPDATE SKIP LOCKED", delay_s=0.1)
            insert = start_query_string(inserter, "SELECT 1" if is_control else insertion, delay_s=0.1)
            for member in members:
                cluster.send_signal(member, signal.SIGCONT)
            if claim.result().sqlstate == "57014":
                return [f"SKIP LOCKED waited 5 s for currency {currency_id}"]
            insert.result()
            inserter.execute("ROLLBACK")
        return []


support.run_reproduction(reproduce)
