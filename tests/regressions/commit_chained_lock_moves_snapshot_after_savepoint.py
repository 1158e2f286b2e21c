"""A whole transaction that rolls a locked read back to a savepoint later reads under a newer snapshot, and commits.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: P2, G15
Expected: the two balances that the transaction returns add up to 200.
Got: 100 and 110, and COMMIT succeeds.
Cause: src/coordinator/transaction/fragment_stream.cc:135 sets needs_new_snapshot for a new predecessor, but line 143
  counts a released read as unlocked only if required_version > 0. A predecessor that has only locked the row gives none.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, format_transfer, open_transaction, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        url = cluster.urls[0]
        reader = support.connect(url)
        (source_id, contended_id, *_), (target_id, *_) = create_accounts(reader)
        lock_statement = f"SELECT 1 FROM accounts WHERE id = {contended_id} FOR UPDATE"
        holder = open_transaction(url, lock_statement)
        if not is_control:
            start_query_string(support.connect(url), lock_statement)
        future = start_query_string(reader, f"""
            BEGIN;
            SAVEPOINT before_read;
            SELECT balance FROM accounts WHERE id = {source_id} FOR UPDATE;
            ROLLBACK TO before_read;
            {lock_statement};
            SELECT balance FROM accounts WHERE id = {target_id};
            COMMIT""")
        start_query_string(support.connect(url), format_transfer(source_id, target_id))
        holder.execute("ROLLBACK")
        response = future.result(40)
        print(response)
        if len(response.row_sets) == 3 and response.get_integer(0) + response.get_integer(2) != 200:
            return [f"one transaction read the balances {response.get_integer(0)} and {response.get_integer(2)}"]
        return []


support.run_reproduction(reproduce)
