"""Two deadlocked transactions wait for as long as an unrelated transaction holds a shared lock on one of their rows.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: G23
Expected: one of the two gets 40P01 or 40001 within 5 s.
Got: both still wait after 5 s. The cycle is found only when the third transaction ends.
  PostgreSQL 15 waits too, but G23 has no such exception.
Cause: src/datanode/lock_table.cc:244: FindBlocker() returns only the earliest conflicting holder, so
  deadlock_detector.cc:72 never probes the other holders. A foreign key check is enough to take the shared lock.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        url = cluster.urls[0]
        unrelated = support.connect(url)
        create_accounts(unrelated)
        unrelated.execute("CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts)")
        unrelated.execute(f"BEGIN; INSERT INTO entries VALUES (1, {3 if is_control else 1})")
        first = open_transaction(url, "INSERT INTO entries VALUES (2, 1)")
        second = open_transaction(url, "SELECT 1 FROM accounts WHERE id = 2 FOR UPDATE")
        futures = [start_query_string(first, "SELECT 1 FROM accounts WHERE id = 2 FOR UPDATE"),
                   start_query_string(second, "SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE")]
        if support.wait_until(lambda: any(future.done() for future in futures), timeout_s=5):
            return []
        unrelated.execute("COMMIT")
        sqlstates = [future.result(30).sqlstate for future in futures]
        return [f"the deadlock lasted 5 s, and ended with {sqlstates} only after the unrelated commit"]


support.run_reproduction(reproduce)
