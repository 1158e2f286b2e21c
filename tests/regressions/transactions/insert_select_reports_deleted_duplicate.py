"""INSERT ... SELECT behind a row lock gets 23505 for a key that the lock's previous holder has deleted.

Severity: wrong
Trigger: plain use
Promise: P2, G9, G19
Expected: in "UPDATE accounts ...; INSERT INTO holds SELECT ... FROM customers", sent as one string,
  the UPDATE waits for the previous holder. That holder deletes the key, so the INSERT succeeds.
Got: the UPDATE returns the holder's balance, and the INSERT fails with 23505 for the row that the
  same commit has deleted. The client sees half of that transaction, and does not retry.
Cause: RequestAccess::Insert() reports a duplicate that it has not locked as an unlocked read.
  FragmentStream::RecordStableRead() (src/coordinator/transaction/fragment_stream.cc) attributes it
  to the fragment's scanned_table_ids, and CollectScannedTables()
  (src/sql/planner/fragment_builder.cc) omits the target of an insertion. So if the source table is
  rarely written and on the same group, the snapshot moves past the deletion.
Repeats: 6 of 6 runs on 5a984fe; control (VALUES instead of SELECT) 0 of 2; 45c4b11 0 of 1.
"""

import time

import support
from commit_support import create_accounts, open_transaction, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client = support.connect(cluster.urls[0])
        account_id, hold_id = (ids[0] for ids in create_accounts(client))  # On different groups.
        for table_name in ("holds", "customers"):
            client.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY); INSERT INTO {table_name} VALUES ({hold_id})")
        time.sleep(1)  # A table counts as rarely used 250 ms after its last write.
        update = f"UPDATE accounts SET balance = balance + 100 WHERE id = {account_id} RETURNING balance"
        source = f"VALUES ({hold_id})" if is_control else f"SELECT id FROM customers WHERE id = {hold_id}"
        holder = open_transaction(cluster.urls[1], f"{update}; SELECT FROM holds FOR UPDATE")
        future = start_query_string(client, f"BEGIN; {update}; INSERT INTO holds {source}; COMMIT", delay_s=1)
        holder.execute("DELETE FROM holds; COMMIT")
        response = future.result()
        if response.sqlstate != "23505":
            return []
        return [f"the UPDATE returned {response.row_sets}, and the INSERT got 23505 for a deleted key"]


support.run_reproduction(reproduce)
