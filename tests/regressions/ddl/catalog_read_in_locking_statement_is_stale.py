"""A statement that takes an advisory lock and reads a system table misses the previous holder's DDL.

Severity: wrong
Trigger: plain use
Promise: G28, G15, C15 (docs/locks.md: such a statement counts as reading after the lock)
Expected: the statement sees the table of the previous holder, or gets 40001.
Got: it returns false, and the same read in the next statement of its transaction returns true.
Cause: system tables are no TableAccess, so Execution (src/sql/executor/execution.cc) leaves
  is_statement_reading_tables false, and StartExecution() records kFirstQueryWithoutTables. The
  subquery runs before the lock, and RefreshSnapshotWithinQuery() then moves the snapshot.
Repeats: 3 of 3 runs; control 0 of 1. 45c4b11 has it too.
"""

import support
from commit_support import open_transaction, start_query_string

LOCK_QUERY = "SELECT pg_advisory_xact_lock(1)"
TABLE_TEST = "EXISTS (SELECT FROM pg_tables WHERE tablename = 'migrations')"


def reproduce(is_control):
    with support.start_cluster() as cluster:
        holder = open_transaction(cluster.urls[0], f"{LOCK_QUERY}; CREATE TABLE migrations (id int)")
        separator = "; SELECT" if is_control else ","
        future = start_query_string(support.connect(cluster.urls[1]), f"BEGIN; {LOCK_QUERY}{separator} {TABLE_TEST}; SELECT {TABLE_TEST}")
        holder.execute("COMMIT")
        response = future.result(30)
        values = [rows[0][-1] for rows in response.row_sets[-2:]]
        return [] if response.sqlstate == "40001" or values == ["t", "t"] else [f"the two reads returned {values}, expected t and t"]


support.run_reproduction(reproduce)
