"""While one group is down, transactions on a healthy group's rows hang if they read a replicated table, and keep their row locks.

Severity: hang
Trigger: ordinary fault
Promise: G6, D14
Expected: every group has the replicated table, so a transaction that writes only to group 0 is not delayed by the failure of group 1.
Got: about half of these transactions wait for group 1 until statement_timeout (2 s). The script stops two members to make the wait
long; the code path is the same during a failover.
Cause: src/sql/executor/remote_call.cc:52 chooses the replica as the transaction ID modulo the group count, whether or not that group
is reachable, and src/coordinator/transaction/fragment_stream.cc:254 resends only to the same group.
Repeats: 4 of 4 runs; control 0 of 2.
"""

import random
import signal
import time

import psycopg

import support

TRANSACTION_COUNT = 16


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute("CREATE TABLE fees (id int PRIMARY KEY, amount int) DISTRIBUTE BY REPLICATION")
        connection.execute("INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 20) AS id; INSERT INTO fees VALUES (1, 2)")
        with connection.cursor().copy("COPY accounts TO STDOUT (SHARD 0)") as copy:
            account_id = int(list(copy.rows())[0][0])
        if not is_control:
            for node in cluster.get_nodes(group=1)[:2]:
                cluster.send_signal(node, signal.SIGKILL)
        time.sleep(3)
        connection.execute("SET statement_timeout = '2s'")
        violations = []
        for transaction_index in range(TRANSACTION_COUNT):
            for _ in range(random.randint(1, 2)):  # Shows that group 0 is writable, and varies the next transaction ID.
                connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = %s", [account_id])
            try:
                connection.execute("SELECT amount FROM fees WHERE id = 1")  # Without a participant.
                with connection.transaction():
                    connection.execute("UPDATE accounts SET balance = balance - 1 WHERE id = %s", [account_id])
                    connection.execute("SELECT amount FROM fees WHERE id = 1")
            except psycopg.Error as error:
                violations.append(f"transaction {transaction_index} of {TRANSACTION_COUNT} failed with {error.sqlstate}: {error}")
        return violations


support.run_reproduction(reproduce)
