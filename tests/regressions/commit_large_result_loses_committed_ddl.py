"""A whole transaction with DDL and more than 64 KiB of results commits its row changes without its DDL.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P1, D1
Expected: after COMMIT succeeds, the new table and its row exist.
Got: COMMIT succeeds and the UPDATE is stored, but the table does not exist (42P01).
Cause: src/coordinator/session/state/transaction_block.cc:154: MakeInteractive() does not wait for a statement that was
  started early with locks_first. That statement later sets needs_new_snapshot, and ConfirmSnapshot() at line 150 reloads
  the catalog of a transaction that is no longer whole, which discards its uncommitted DDL.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, run_query_string, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        other_id, contended_id = (ids[0] for ids in create_accounts(connection))
        holder = open_transaction(cluster.urls[1], f"UPDATE accounts SET balance = balance + 1 WHERE id = {contended_id}")
        future = start_query_string(connection, f"""
            BEGIN;
            CREATE TABLE fees (id int PRIMARY KEY, amount int);
            INSERT INTO fees VALUES (1, 10);
            SELECT repeat('x', balance * {1 if is_control else 1000}) FROM accounts WHERE id = {other_id} FOR UPDATE;
            UPDATE accounts SET balance = balance - 10 WHERE id = {contended_id};
            SELECT 1;
            COMMIT""", delay_s=0.6)
        holder.execute("COMMIT")
        response = future.result(40)
        print(response.command_tags, response.sqlstate)
        fees = run_query_string(holder, "SELECT amount FROM fees")
        if response.sqlstate is None and fees.row_sets != [[["10"]]]:
            return [f"COMMIT succeeded, but reading the new table gives {fees.message or fees.row_sets}"]
        return []


support.run_reproduction(reproduce)
