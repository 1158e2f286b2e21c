"""A whole transaction whose last statement fails returns a credit without its debit from two locked reads.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: P2, G19
Expected: the two SELECT ... FOR UPDATE results that precede the error 23505 add up to 200.
Got: 100 and 110.
Cause: src/coordinator/transaction/contended_requests.cc:40 resumes the paused groups with kWithoutPrepare once a request
  has failed, and src/datanode/request.cc:133 then releases the first group's locks before the second group has read its
  row. ConfirmSnapshot() still assumes that all locks are held. request.cc:234 releases locks early in the same way.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, format_transfer, open_transaction, run_query_string, start_query_string


def reproduce(is_control):
    with support.start_cluster(group_count=3) as cluster:
        url = cluster.urls[0]
        reader = support.connect(url)
        source_id, target_id, existing_id = (ids[0] for ids in create_accounts(reader, 3))
        source_holder = open_transaction(url, f"SELECT 1 FROM accounts WHERE id = {source_id} FOR UPDATE")
        target_holder = open_transaction(url, f"SELECT 1 FROM accounts WHERE id = {target_id} FOR UPDATE")
        future = start_query_string(reader, f"""
            SELECT balance FROM accounts WHERE id = {source_id} FOR UPDATE;
            SELECT balance FROM accounts WHERE id = {target_id} FOR UPDATE;
            INSERT INTO accounts VALUES ({1000 if is_control else existing_id}, 0)""")
        start_query_string(source_holder, "ROLLBACK")
        run_query_string(target_holder, format_transfer(source_id, target_id))
        run_query_string(target_holder, "COMMIT")
        response = future.result(40)
        print(response)
        if len(response.row_sets) == 2 and response.get_integer(0) + response.get_integer(1) != 200:
            return [f"one transaction read the balances {response.row_sets}, expected a total of 200"]
        return []


support.run_reproduction(reproduce)
