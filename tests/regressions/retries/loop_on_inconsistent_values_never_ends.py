"""A PL/pgSQL loop in a one-shot transaction never ends, if it waits until a locked read equals an earlier unlocked one.

Open: see docs/known-issues.md.
Severity: hang
Trigger: a loop whose end depends on both reads, and a concurrent update of that row
Promise: G16; docs/clients.md: a one-shot transaction is retried after a conflict, and "the client sees only the last attempt"
Expected: the block ends in its second attempt, since each snapshot gives equal values.
Got: it runs until statement_timeout, and holds the row meanwhile.
Cause: an attempt with an outdated read runs on, so that its successor inherits all its rows. RoutineFrame::RunQuery() limits that only
  below a statement that uses a table, and in deferred triggers.
"""

import support
from commit_support import create_accounts, open_transaction, start_query_string

BLOCK = """
DO $$ DECLARE unlocked_balance int := (SELECT balance FROM accounts WHERE id = 1); locked_balance int;
BEGIN
  LOOP
    SELECT balance INTO locked_balance FROM accounts WHERE id = 1 FOR UPDATE;
    EXIT WHEN locked_balance = unlocked_balance;
  END LOOP;
END $$"""


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        observer, connection = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        create_accounts(observer, group_count=1)
        connection.execute("SET statement_timeout = '5s'")
        holder = open_transaction(cluster.urls[0], "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        future = start_query_string(connection, BLOCK, delay_s=0)
        if not support.wait_until(lambda: support.fetch_value(observer, "SELECT count(*) FROM snapshard_lock_waits") > 0):
            raise RuntimeError("the block has not waited for account 1")
        holder.execute("ROLLBACK" if is_control else "COMMIT")
        response = future.result(40)
        return [f"the block failed with {response.sqlstate}: {response.message}"] if response.sqlstate else []


support.run_reproduction(reproduce)
