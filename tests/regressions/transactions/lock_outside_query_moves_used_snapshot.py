"""After a query of the system catalogs, an advisory lock in an argument of EXECUTE replaces the transaction's snapshot.

Severity: wrong, minor
Trigger: plain use, but an unusual statement
Promise: G15, C15, P2 (docs/locks.md: "The transaction's first query fixes its snapshot")
Expected: a transaction that has not seen another one's new table does not see its update either,
  or gets 40001, as when a SELECT takes the lock (the control).
Got: it sees the update, and the repeated query of pg_class finds the table.
Cause: a first query that reads only system tables leaves SnapshotUse::kFirstQueryWithoutTables
  (src/coordinator/session/state/transaction_block.h) until the next RecordQuery(). A lock that
  precedes that call, in an argument of EXECUTE or in CREATE TABLE AS, makes
  RefreshSnapshotWithinQuery() take the earlier query for its own.
Repeats: 3 of 3 runs on 5a984fe; control 0 of 1; 45c4b11 1 of 1. CREATE TABLE AS was not shown.
"""

import support
from commit_support import create_accounts, run_query_string

CATALOG_QUERY = "SELECT count(*) FROM pg_class WHERE relname = 'archive'"
LOCK_CALL = "pg_try_advisory_xact_lock(1)"


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        reader, writer = (support.connect(url) for url in cluster.urls)
        create_accounts(writer, group_count=1)
        reader.execute("PREPARE read_balance (bool) AS SELECT balance FROM accounts WHERE id = 1 AND $1")
        first_count = run_query_string(reader, f"BEGIN; {CATALOG_QUERY}").get_integer(0)
        writer.execute("CREATE TABLE archive (id int); UPDATE accounts SET balance = 0")
        read = f"SELECT {LOCK_CALL}; EXECUTE read_balance (true)" if is_control else f"EXECUTE read_balance ({LOCK_CALL})"
        response = run_query_string(reader, f"{read}; {CATALOG_QUERY}; COMMIT")
        if response.sqlstate == "40001" or (response.get_integer(-2), response.get_integer(-1)) == (100, first_count):
            return []
        return [f"one transaction counted {first_count} tables, read a balance of {response.get_integer(-2)}, and counted {response.get_integer(-1)}"]


support.run_reproduction(reproduce)
