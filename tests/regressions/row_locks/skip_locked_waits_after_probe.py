"""FOR UPDATE SKIP LOCKED waits for a row of a replicated table, if a foreign key check locks it between the probe and the lock.

Severity: hang
Trigger: plain use (the script lengthens the interval by pausing a third group)
Promise: G24
Expected: the statement returns or skips the row without waiting for the inserting transaction.
Got: it waits until that transaction ends; here statement_timeout gives 57014.
Cause: src/sql/planner/modification_nodes.cc probes the lock on every replica, and then locks them in a second round trip,
  which waits on all replicas but the first.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import itertools
import signal

import support
from commit_support import create_accounts, run_query_string, start_query_string

ATTEMPT_COUNT = 8
# With the join, the locking clause meets each row twice.
SOURCES = ["currencies", "currencies, generate_series(1, 2)"]


def reproduce(is_control):
    with support.start_cluster(group_count=3) as cluster:
        worker, inserter = (support.connect(url, options="-c statement_timeout=5000") for url in cluster.urls)
        payment_id = create_accounts(worker, group_count=3)[1][0]
        worker.execute("CREATE TABLE currencies (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION; INSERT INTO currencies VALUES (1), (2)")
        worker.execute("CREATE TABLE payments (id int PRIMARY KEY, currency_id int REFERENCES currencies)")
        insertion = f"BEGIN; INSERT INTO payments VALUES ({payment_id}, 1)"
        members = cluster.get_nodes(group=2)
        for source, _ in itertools.product(SOURCES, range(ATTEMPT_COUNT)):
            if is_control:
                inserter.execute(insertion)
            for member in members:
                cluster.send_signal(member, signal.SIGSTOP)
            claim = start_query_string(worker, f"BEGIN; SELECT id FROM {source} ORDER BY id FOR UPDATE OF currencies SKIP LOCKED", delay_s=0.1)
            insert = start_query_string(inserter, "SELECT 1" if is_control else insertion, delay_s=0.1)
            is_referenced = insert.done()
            for member in members:
                cluster.send_signal(member, signal.SIGCONT)
            if claim.result().sqlstate:
                return [f"SKIP LOCKED failed with {claim.result().sqlstate}"]
            if not is_referenced:
                worker.rollback()
            insert.result()
            inserter.rollback()
            claimed_ids = {int(row[0]) for row in claim.result().row_sets[0]}
            locked_ids = {currency_id for currency_id in (1, 2)
                          if run_query_string(inserter, f"SELECT FROM currencies WHERE id = {currency_id} FOR UPDATE NOWAIT").sqlstate}
            if is_referenced and not claimed_ids == locked_ids == {2}:
                return [f"SKIP LOCKED returned the rows {claimed_ids} and locked {locked_ids}; expected only row 2"]
            worker.rollback()
        return []


support.run_reproduction(reproduce)
