"""At READ COMMITTED, a write never ends beside traffic on a row, if its function handles a check violation of that row.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: I3; read-committed.md: "It keeps its row locks, so no row makes it run again twice"
Expected: as in PostgreSQL, the UPDATE marks both payments as declined within milliseconds. With an amount that is accepted, it does.
Got: it runs again for as long as others write the account, until statement_timeout (none by default), and holds its other locks meanwhile.
Cause: the handler's rollback (src/coordinator/session/routine/routine_frame.cc:364) releases the account's lock within the run. So each run waits
  for the row again, meets a newer version, and is outdated. src/coordinator/transaction/repetition_policy.cc:19 repeats such a run without a limit.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0));
INSERT INTO accounts VALUES (1, 100);
CREATE TABLE payments (id int PRIMARY KEY, amount bigint, state text);
CREATE FUNCTION try_payment(amount bigint) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance - amount WHERE id = 1;
    RETURN 'paid';
EXCEPTION WHEN check_violation THEN
    RETURN 'declined';
END $$;
"""
SETTLEMENT = "UPDATE payments SET state = try_payment(amount) WHERE state = 'new'"
DEPOSITOR_COUNT = 3
TIMEOUT_S = 10


def run_deposits(url, is_stopped):
    connection = isolation_support.connect_at_level(url)
    while not is_stopped.is_set():
        connection.execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        time.sleep(0.02)
        connection.execute("COMMIT")


def reproduce(is_control):
    amount, expected_state = (1, "paid") if is_control else (10**12, "declined")
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(DEPOSITOR_COUNT) as executor:
        connection = isolation_support.connect_at_level(cluster.urls[0])
        connection.execute(f"{SCHEMA} INSERT INTO payments VALUES (1, {amount}, 'new'), (2, {amount}, 'new')")
        connection.execute(f"SET statement_timeout = '{TIMEOUT_S}s'")
        is_stopped = threading.Event()
        depositors = [executor.submit(run_deposits, cluster.urls[0], is_stopped) for _ in range(DEPOSITOR_COUNT)]
        time.sleep(0.5)
        error = isolation_support.get_sql_state(lambda: connection.execute(SETTLEMENT))
        is_stopped.set()
        for depositor in depositors:
            depositor.result()
        states = support.fetch_value(connection, "SELECT array_agg(state) FROM payments")
        if error or states != [expected_state] * 2:
            return [f"{SETTLEMENT} gave {error} with a timeout of {TIMEOUT_S} s; the states are {states}, expected {expected_state}"]
        return []


support.run_reproduction(reproduce)
