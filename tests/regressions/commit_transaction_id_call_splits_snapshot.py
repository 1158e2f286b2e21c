"""A statement that calls txid_current() or pg_current_snapshot() between a locked and a plain read commits a wrong total.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P2
Expected: every stored total of the two accounts is 200, or the statement fails with 40001.
Got: the totals 190 and 210 are committed.
Cause: src/coordinator/transaction/distributed_transaction.h:31 and session/views/session_functions.cc:29 call
  SetWhole(false) without confirming the snapshot. The locks have read the newest versions; the later requests lack
  locks_first, so src/datanode/request_access.cc:46-56 reads the same locked rows under the old snapshot and reports no
  unlocked read. pg_export_snapshot() calls ExposeId() too.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, format_transfer, open_transaction, start_query_string


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        source_id, target_id = (ids[0] for ids in create_accounts(connection))
        connection.execute("CREATE TABLE totals (total int, label text)")
        for function in ["version()"] if is_control else ["txid_current()", "pg_current_snapshot()"]:
            transfer = open_transaction(cluster.urls[1], format_transfer(source_id, target_id))
            future = start_query_string(connection, f"""
                WITH source AS (SELECT id, balance FROM accounts WHERE id = {source_id} FOR UPDATE),
                     target AS (SELECT id, balance FROM accounts WHERE id = {target_id} FOR UPDATE),
                     locked AS MATERIALIZED (SELECT id, balance, {function}::text AS label
                                             FROM (TABLE source UNION ALL TABLE target ORDER BY id) AS both_accounts)
                INSERT INTO totals
                SELECT balance + (SELECT balance FROM accounts WHERE id = {source_id + target_id} - locked.id), label
                FROM locked""")
            transfer.execute("COMMIT")
            print(future.result(40))
            totals = [total for total, in connection.execute("DELETE FROM totals RETURNING total")]
            if any(total != 200 for total in totals):
                violations.append(f"with {function} the committed totals are {totals}, expected 200")
    return violations


support.run_reproduction(reproduce)
