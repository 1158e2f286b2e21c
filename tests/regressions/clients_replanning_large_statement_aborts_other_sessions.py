"""After any DDL, executing a large prepared statement blocks its event loop for seconds, which aborts the open transactions of other sessions.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, C6
Expected: The statement is replanned on the background thread, as at its Parse, and the other session's transfer commits.
Got: The loop's manager session expires, and the other session's COMMIT fails with 40001. The same Parse and execution without DDL are harmless.
Cause: src/coordinator/session/query/query_execution.cc:121-127. RefreshPlan() plans on the loop whatever IsLargeStatement() says.
    CheckInferredTypes() (line 47) and COPY of a query (src/coordinator/session/copy/copy_statement.cc:285) do so too.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import time

import psycopg

import support

RECONCILIATION = "SELECT count(*) FROM accounts WHERE (id, balance) IN (" + ",".join(f"({index},0)" for index in range(480000)) + ")"


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        client, other_session = (support.connect(cluster.urls[0]) for _ in range(2))
        client.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        print("error of the Parse:", client.pgconn.prepare(b"reconciliation", RECONCILIATION.encode()).error_message[:200])
        if not is_control:
            support.connect(cluster.urls[1]).execute("CREATE TABLE unrelated (id int)")
        other_session.execute("BEGIN; UPDATE accounts SET balance = balance - 10 WHERE id = 1")
        start_time = time.monotonic()
        result = client.pgconn.exec_prepared(b"reconciliation", None)
        print(f"the execution took {time.monotonic() - start_time:.1f} s:", result.command_status or result.error_message)
        try:
            other_session.execute("COMMIT")
        except psycopg.Error as error:
            return [f"the other session's COMMIT failed with {error.sqlstate}: {error}"]
        return []


support.run_reproduction(reproduce)
