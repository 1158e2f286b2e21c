"""A data primary crashes when a transaction locks a row of its own large INSERT while two older transactions wait for that key.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L14, G24
Expected: the SELECT ... FOR UPDATE returns the row, and every node keeps running.
Got: the primary ends with SIGSEGV, and the three transactions get 40001.
Cause: src/datanode/request_access.cc:161 restores the spilled row's lock to a writer that is already in that lock's
  queue. FindGrantableWaiter() (lock_table.cc:133) examines only the queue's head, so the writer waits without a blocker,
  and deadlock_detector.cc:42 dereferences the null result of FindBlocker(). This is from the code; there is no stack trace.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import open_transaction, run_query_string, start_query_string


def reproduce(is_control):
    last_id = 4000 if is_control else 5000
    with support.start_cluster(group_count=1) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE staging (id int PRIMARY KEY, body text)")
        connection.execute(f"INSERT INTO staging SELECT id, id FROM generate_series(-30000, {last_id}) id")
        for table_name in (f"payments_{index}" for index in range(8)):
            connection.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY)")
            batch, single = open_transaction(url, "SELECT 1"), open_transaction(url, "SELECT 1")
            loader = open_transaction(url, f"INSERT INTO {table_name} SELECT generate_series(1, {last_id})")
            futures = [
                start_query_string(batch, f"INSERT INTO {table_name} SELECT id FROM staging WHERE md5(body) = md5('{last_id}')"),
                start_query_string(single, f"INSERT INTO {table_name} VALUES ({last_id})"),
            ]
            response = run_query_string(loader, f"SELECT id FROM {table_name} WHERE id = {last_id} FOR UPDATE; COMMIT")
            sqlstates = [response.sqlstate] + [future.result(40).sqlstate for future in futures]
            if stopped_names := [node["name"] for node in cluster.get_nodes() if not node["pid"]]:
                return [f"{stopped_names} stopped; the transactions got {sqlstates}"]
        return []


support.run_reproduction(reproduce)
