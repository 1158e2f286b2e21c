"""After ROLLBACK TO has undone a large INSERT, a session that waited for one of its keys waits until the transaction ends.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: Q1, G24
Expected: as in PostgreSQL, the waiting INSERT continues after the ROLLBACK TO.
Got: it still waits 2 s later.
Cause: src/datanode/transaction_table.cc:179 releases the locks before the SpillRollbackRecord is applied. The waiter
  still finds the spilled row undecided, and request_access.cc:161 gives its lock back to the writer, after the rollback.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import open_transaction, start_query_string


def reproduce(is_control):
    row_count = 4000 if is_control else 6000
    with support.start_cluster(group_count=1) as cluster:
        waiter = support.connect(cluster.urls[0])
        for table_name in (f"payments_{index}" for index in range(20)):
            waiter.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY)")
            with open_transaction(cluster.urls[1], f"""
                    SAVEPOINT before_load;
                    INSERT INTO {table_name} SELECT generate_series(1, {row_count});
                    SELECT count(*) FROM {table_name}""") as loader:
                future = start_query_string(waiter, f"INSERT INTO {table_name} VALUES ({row_count})")
                loader.execute("ROLLBACK TO before_load")
                if not support.wait_until(future.done, timeout_s=2):
                    return ["the INSERT still waits 2 s after the ROLLBACK TO"]
        return []


support.run_reproduction(reproduce)
