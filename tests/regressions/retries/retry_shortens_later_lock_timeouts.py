"""After a function has handled its own lock timeout in a retry, a later statement gets 55P03 after 0.5 s, although its lock_timeout is 60 s.

Severity: needless failure
Trigger: plain use
Promise: G16, F4 and C10
Expected: the later UPDATE waits for its row, and the transaction commits.
Got: 55P03 after a wait of 0.5 s. The same happens to a later advisory lock.
Cause: DistributedTransaction::Retry() calls RecordSpentLockTimeout() when the reservation of one row times out. TransactionLocks::LimitLockTimeout() then limits
  every lock_timeout of the transaction, for any row and any setting, until it gets a global lock or becomes idle.
Control: the first holder rolls back, so there is no retry.
"""

import support
from commit_support import open_transaction, start_query_string

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE payments (account_id int);
INSERT INTO accounts VALUES (1, 0), (2, 0);
INSERT INTO payments VALUES (1);
CREATE FUNCTION try_payment(account_id int) RETURNS text LANGUAGE plpgsql SET lock_timeout = '3s' AS $$
BEGIN
  UPDATE accounts SET balance = balance + 1 WHERE id = account_id;
  RETURN 'updated';
EXCEPTION WHEN lock_not_available THEN
  RETURN 'busy';
END $$;
"""
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"
HOLD_DURATION_S = 8


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        observer, client, second_holder = (support.connect(cluster.urls[0]) for _ in range(3))
        observer.execute(SCHEMA)

        def wait_for_waiters(waiter_count):
            assert support.wait_until(lambda: support.fetch_value(observer, "SELECT count(*) FROM snapshard_lock_waits") >= waiter_count)

        first_holder = open_transaction(cluster.urls[0], UPDATE.format(1))
        later_row_holder = open_transaction(cluster.urls[0], "SELECT FROM accounts WHERE id = 2 FOR UPDATE")
        client.execute("SET lock_timeout = '60s'")
        result = start_query_string(client, f"SELECT try_payment(account_id) FROM payments; {UPDATE.format(2)}", 0)
        wait_for_waiters(1)
        start_query_string(second_holder, f"BEGIN ISOLATION LEVEL READ COMMITTED; {UPDATE.format(1)}", 0)
        wait_for_waiters(2)
        first_holder.execute("ROLLBACK" if is_control else "COMMIT")
        support.wait_until(result.done, HOLD_DURATION_S)
        later_row_holder.execute("ROLLBACK")
        response = result.result(30)
    return [] if response.sqlstate is None else [f"{response.sqlstate} after the results {response.row_sets}, within {HOLD_DURATION_S} s; lock_timeout is 60 s"]


support.run_reproduction(reproduce)
