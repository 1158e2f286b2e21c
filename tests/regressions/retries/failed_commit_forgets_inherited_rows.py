"""After a failed SERIALIZABLE commit, a batch of function calls conflicts again on each row on which it has already conflicted.

Severity: needless failure
Trigger: plain use
Promise: G16, G18; docs/clients.md: a retry reserves the last 1,024 rows on which the transaction has conflicted.
Expected: one attempt for each busy row, and two more for each failed commit. The control changes no fee, so no commit fails.
Got: one attempt for each busy row after each failed commit. Beside steady traffic, the client gets 40001 after 20 s.
Cause: after TransactionBlock::FixSnapshot() has left an attempt whole, its conflicts name no contended row, so RowReservations lists only the first two.
The others are only inherited, and DistributedTransaction::Retry() releases them after any failure other than an outdated read.
"""

import threading

import commit_support
import support

ROW_COUNT = 12
FAILED_COMMIT_COUNT = 2
MAX_ATTEMPT_COUNT = ROW_COUNT + 3 * FAILED_COMMIT_COUNT + 3
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
INSERT INTO accounts SELECT generate_series(1, {ROW_COUNT}), 100;
CREATE TABLE charges AS SELECT id FROM accounts;
CREATE TABLE fees (id int PRIMARY KEY, amount bigint);
INSERT INTO fees VALUES (1, 1);
CREATE TABLE batches (id int PRIMARY KEY, run_count int);
INSERT INTO batches VALUES (1, 0);
CREATE SEQUENCE attempts;
CREATE FUNCTION charge_account(account_id int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    new_balance bigint;
BEGIN
    UPDATE accounts SET balance = balance - 1 WHERE id = account_id RETURNING balance INTO new_balance;
    RETURN new_balance;
END $$;
"""
BATCH = """
SELECT nextval('attempts');
SELECT amount FROM fees;
SELECT charge_account(id) FROM (SELECT id FROM charges ORDER BY id) AS ordered_charges;
SELECT sum(balance) FROM accounts;
UPDATE batches SET run_count = run_count + 1 WHERE id = 1
"""


def wait_for_waiter(holder, observer, stop_event):
    query = f"SELECT count(*) FROM snapshard_lock_waits WHERE holder_pid = {holder.info.backend_pid}"
    while not stop_event.wait(0.02) and not support.fetch_value(observer, query):
        pass


def update_account_when_awaited(url, account_id, start_barrier, stop_event):
    """Keeps an update of account_id open, and commits it whenever another transaction waits for it."""
    holder, observer = support.connect(url), support.connect(url)
    update = f"BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}"
    holder.execute(update)
    start_barrier.wait()
    while not stop_event.is_set():
        wait_for_waiter(holder, observer, stop_event)
        commit_support.run_query_string(holder, "COMMIT")
        commit_support.run_query_string(holder, update)


def change_fee_before_commits(url, fee_change_count, start_barrier, stop_event):
    """Changes the fee while the last statement of BATCH waits, so that its commit fails."""
    holder, observer = support.connect(url), support.connect(url)
    lock = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1 FROM batches WHERE id = 1 FOR UPDATE"
    holder.execute(lock)
    start_barrier.wait()
    for _ in range(fee_change_count):
        wait_for_waiter(holder, observer, stop_event)
        observer.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE fees SET amount = amount + 1 WHERE id = 1; COMMIT")
        holder.execute("ROLLBACK")
        holder.execute(lock)
    holder.execute("ROLLBACK")


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        writer = support.connect(url)
        writer.execute(SCHEMA)
        writer.execute("SET default_transaction_isolation = 'serializable'")
        start_barrier, stop_event = threading.Barrier(ROW_COUNT + 2), threading.Event()
        tasks = [(update_account_when_awaited, account_id) for account_id in range(1, ROW_COUNT + 1)]
        tasks.append((change_fee_before_commits, 0 if is_control else FAILED_COMMIT_COUNT))
        threads = [threading.Thread(target=function, args=(url, argument, start_barrier, stop_event), daemon=True) for function, argument in tasks]
        for thread in threads:
            thread.start()
        start_barrier.wait(timeout=30)
        response = commit_support.run_query_string(writer, BATCH)
        stop_event.set()
        for thread in threads:
            thread.join(timeout=10)
        attempt_count = support.fetch_value(writer, "SELECT last_value FROM attempts")
        print(f"{attempt_count} attempts, SQLSTATE {response.sqlstate}")
        if response.sqlstate is None and attempt_count <= MAX_ATTEMPT_COUNT:
            return []
        return [f"the batch of {ROW_COUNT} rows took {attempt_count} attempts, with the SQLSTATE {response.sqlstate}; expected at most {MAX_ATTEMPT_COUNT}"]


support.run_reproduction(reproduce)
