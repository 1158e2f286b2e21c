"""A whole transaction with more than 64 KiB of results returns a credit without its debit.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: P2, G19
Expected: the two balances add up to 200, or the second read fails with 40001 and returns no row.
Got: 100 and 110; only the following COMMIT fails with 40001.
Cause: src/coordinator/session/state/transaction_block.cc:154: MakeInteractive() does not wait for statements that were
  started early with locks_first. They then read versions newer than the snapshot (fragment_stream.cc:159 lets them
  continue), and their rows are sent because the transaction no longer counts as whole.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, format_transfer, open_transaction, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        reader = support.connect(cluster.urls[0])
        (source_id, other_id, *_), (target_id, *_) = create_accounts(reader)
        transfer = open_transaction(cluster.urls[1], format_transfer(source_id, target_id))
        future = start_query_string(reader, f"""
            BEGIN;
            SELECT balance FROM accounts WHERE id = {source_id};
            SELECT repeat('x', balance * {1 if is_control else 1000}) FROM accounts WHERE id = {other_id} FOR UPDATE;
            SELECT balance FROM accounts WHERE id = {target_id} FOR UPDATE;
            COMMIT""")
        transfer.execute("COMMIT")
        response = future.result(40)
        print(response.command_tags, response.sqlstate)
        if len(response.row_sets) == 3 and response.get_integer(0) + response.get_integer(2) != 200:
            return [f"one transaction read the balances {response.get_integer(0)} and {response.get_integer(2)}"]
        return []


support.run_reproduction(reproduce)
