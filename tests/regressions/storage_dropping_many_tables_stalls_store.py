"""After a DROP of 2,000 empty tables, the primary's write-back stalls, so a bulk INSERT waits and the primary hands over, which aborts the open transactions.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: L14, P5
Expected: the DROP causes no election, and an INSERT of 10,000 rows afterwards takes milliseconds.
Got: with 3 million cached rows, "hands over term 2: requests wait for its stalled store", and an unrelated transaction gets 40001.
Cause: src/storage/page_table.cc:289-296 compares every cached record with every deleted range, on the write-back thread. That makes no file operation,
so src/datanode/primary.cc:138 takes it for a hung store.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import psycopg

import storage_support
import support

TABLE_COUNT = 2000


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, cache_size_mb=512) as cluster:
        url = cluster.urls[0]
        connection, bystander = support.connect(url), support.connect(url, autocommit=False)
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 3000000), 0")
        connection.execute("SELECT count(*) FROM accounts")
        connection.execute("CREATE SCHEMA scratch")
        connection.execute(";".join(f"CREATE TABLE scratch.table_{index} (id int PRIMARY KEY)" for index in range(TABLE_COUNT)))
        if not is_control:
            connection.execute("DROP SCHEMA scratch CASCADE")
        time.sleep(2)
        bystander.execute("UPDATE accounts SET balance = 1 WHERE id = 1")
        duration_s, result = storage_support.measure_statement(url, "INSERT INTO accounts SELECT generate_series(-10000, -1), 0", timeout_s=60)
        print(f"the INSERT gave {result!r} after {duration_s:.1f} s")
        violations = storage_support.find_log_lines(cluster, "data-0-0", "hands over")
        if duration_s > 10:
            violations.append(f"the INSERT took {duration_s:.1f} s")
        try:
            bystander.commit()
        except psycopg.Error as error:
            violations.append(f"an unrelated transaction failed with {error.sqlstate}: {error}")
        return violations


support.run_reproduction(reproduce)
