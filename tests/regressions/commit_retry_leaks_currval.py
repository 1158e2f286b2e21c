"""After a server-side retry, currval() returns a value that only the discarded attempt drew, and it is stored.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G16
Expected: the row holds 1, the session's currval before the transaction.
Got: it holds 2.
Cause: src/coordinator/session/protocol/session.cc:187 rewinds the connection and the prepared statements, but not
  SequenceState's current_values_ and last_sequence_id_ (src/sql/catalog/sequence_state.cc:86).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        create_accounts(connection)
        connection.execute("CREATE SEQUENCE batch_ids; CREATE TABLE closed_batches (id bigint, total bigint)")
        expected_id = support.fetch_value(connection, "SELECT nextval('batch_ids')")
        holder = open_transaction(cluster.urls[1], "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        future = start_query_string(connection, """
            INSERT INTO closed_batches SELECT currval('batch_ids'), sum(balance) FROM accounts;
            SELECT nextval('batch_ids');
            UPDATE accounts SET balance = balance - 1 WHERE id = 1""")
        holder.execute("ROLLBACK" if is_control else "COMMIT")
        print(future.result(40))
        return [f"currval stored {stored_id}, expected {expected_id}"
                for stored_id, in connection.execute("SELECT id FROM closed_batches") if stored_id != expected_id]


support.run_reproduction(reproduce)
