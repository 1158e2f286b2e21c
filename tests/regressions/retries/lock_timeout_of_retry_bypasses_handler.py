"""A statement fails with 55P03, although only its function has a lock_timeout, and that function handles lock_not_available.

Severity: promise
Trigger: plain use
Promise: G16, F2 and F4
Expected: the conflict is retried, and the function returns 'updated' or 'busy'. The session has no lock_timeout.
Got: 55P03.
Cause: the function's update gets 40001 and releases the row to the next waiter. DistributedTransaction::Retry() then waits for that row's reservation
  with the lock_timeout of the failed query, and reports the timeout before the first statement has started again.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import isolation_support
import support
from sql_support import execute_statement

LOCK_TIMEOUT_S = 3
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE payments (account_id int);
INSERT INTO accounts VALUES (1, 0);
INSERT INTO payments VALUES (1);
CREATE FUNCTION try_payment(account_id int) RETURNS text LANGUAGE plpgsql SET lock_timeout = '{LOCK_TIMEOUT_S}s' AS $$
BEGIN
  UPDATE accounts SET balance = balance + 1 WHERE id = account_id;
  RETURN 'updated';
EXCEPTION WHEN lock_not_available THEN
  RETURN 'busy';
END $$;
"""
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(2) as executor:
        client = support.connect(cluster.urls[0])
        first_holder, second_holder = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        client.execute(SCHEMA)

        def wait_for_waiters(waiter_count):
            query = "SELECT count(*) FROM snapshard_lock_waits"
            assert support.wait_until(lambda: support.fetch_value(observer, query) >= waiter_count), f"expected {waiter_count} lock waits"

        observer = support.connect(cluster.urls[0])
        first_holder.execute(f"BEGIN; {UPDATE}")
        result = executor.submit(execute_statement, client, "SELECT try_payment(account_id) FROM payments")
        wait_for_waiters(1)
        second_update = executor.submit(second_holder.execute, f"BEGIN; {UPDATE}")
        wait_for_waiters(2)
        first_holder.execute("COMMIT")
        second_update.result(60)
        wait([result], 0 if is_control else 3 * LOCK_TIMEOUT_S)
        second_holder.execute("COMMIT")
        actual = result.result(60)
    return [] if actual in (["updated"], ["busy"]) else [f"the statement gave {actual}; expected 'updated' or 'busy'"]


support.run_reproduction(reproduce)
