"""After a large transaction's COMMIT has returned, SKIP LOCKED skips its rows and NOWAIT refuses them.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: G24, P1
Expected: with no open transaction, both statements return the row.
Got: no row from SKIP LOCKED, and 55P03 from NOWAIT.
Cause: src/datanode/transaction_table.cc:387 releases the locks of a finished transaction in slices of 512, and
  request_access.cc:139 treats a lock that awaits its release like one of a running transaction. A large ROLLBACK TO
  (transaction_table.cc:186) releases in slices too.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from commit_support import run_query_string


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int)")
        connection.execute("INSERT INTO jobs SELECT id, 0 FROM generate_series(1, 300000) id")
        for policy in ["SKIP LOCKED", "NOWAIT"] * 2:
            connection.execute("UPDATE jobs SET attempt_count = attempt_count + 1")
            time.sleep(2 if is_control else 0)
            response = run_query_string(connection, f"SELECT id FROM jobs WHERE id = 1 FOR UPDATE {policy}")
            if response.row_sets != [[["1"]]]:
                violations.append(f"{policy} gave {response.sqlstate or response.row_sets}, expected the row with id 1")
    return violations


support.run_reproduction(reproduce)
