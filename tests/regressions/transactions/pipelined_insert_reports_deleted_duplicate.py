"""An INSERT behind a row lock gets 23505 for a key that the lock's previous holder has deleted.

Severity: wrong
Trigger: plain use
Promise: G9, G19, P2
Expected: in "UPDATE accounts ...; INSERT INTO holds ...", sent as one string, the INSERT follows
  the UPDATE, which waits for the previous holder. That holder deletes the key, so the INSERT
  succeeds, as it does on 45c4b11.
Got: the UPDATE returns the previous holder's balance, and the INSERT fails with 23505 for the row
  that the same commit has deleted. The client sees half of that transaction, and does not retry.
Cause: RequestAccess::Insert() (src/datanode/request_access.cc) now returns "duplicate" for a row
  that another transaction has only locked. It takes no lock and records no unlocked read, so the
  result of a statement that was started early survives the move of the snapshot.
Repeats: 3 of 3 runs; control 0 of 1; 45c4b11 0 of 1.
"""

import support
from commit_support import create_accounts, open_transaction, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client = support.connect(cluster.urls[0])
        account_id, hold_id = (ids[0] for ids in create_accounts(client))  # On different groups.
        client.execute(f"CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES ({hold_id})")
        update = f"UPDATE accounts SET balance = balance + 100 WHERE id = {account_id} RETURNING balance"
        holder = open_transaction(cluster.urls[1], f"{update}; SELECT FROM holds FOR UPDATE")
        if is_control:
            holder.execute("DELETE FROM holds")
        future = start_query_string(client, f"BEGIN; {update}; INSERT INTO holds VALUES ({hold_id}); COMMIT")
        holder.execute("DELETE FROM holds; COMMIT")
        response = future.result(30)
        if response.sqlstate in (None, "40001"):
            return []
        return [f"the UPDATE returned {response.row_sets}, and the INSERT got {response.sqlstate} for a deleted key"]


support.run_reproduction(reproduce)
