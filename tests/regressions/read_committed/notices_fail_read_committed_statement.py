"""At READ COMMITTED, an UPDATE of 1,000 rows gives 40001 after waiting for one of them, if its trigger raises a notice for each row.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: I4 (docs/read-committed.md, "Errors that remain", does not list notices among the effects that cannot be undone)
Expected: UPDATE 1000, as in PostgreSQL, with one notice for each row.
Got: 40001 "could not serialize access due to a concurrent change, and the statement cannot be repeated".
Cause: src/coordinator/session/routine/routine_frame.cc:379. SendNotice() calls PreventRetry() once the output has 64 KiB, which also clears
can_repeat_statement_. The notices of a run that may be repeated need a buffer, as its rows have.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from support import connect, fetch_value, run_reproduction, start_cluster

ROW_COUNT = 1000
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts SELECT g, 100 FROM generate_series(1, {ROW_COUNT}) g;
CREATE FUNCTION report_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE NOTICE 'the balance of account % changes from % to %', NEW.id, OLD.balance, NEW.balance;
    RETURN NULL;
END $$;
CREATE TRIGGER report_change AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION report_change();
"""


def reproduce(is_control):
    with start_cluster() as cluster, ThreadPoolExecutor() as pool:
        payment, batch = map(connect, cluster.urls)
        payment.execute(SCHEMA)
        batch.execute("SET default_transaction_isolation = 'read committed'")
        if is_control:
            batch.execute("SET client_min_messages = warning")
        notices = []
        batch.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        with payment.transaction():
            payment.execute("UPDATE accounts SET balance = balance + 5 WHERE id = 1")
            update = pool.submit(batch.execute, "UPDATE accounts SET balance = balance + 1")
            time.sleep(1)
        try:
            update.result(30)
        except psycopg.Error as error:
            return [f"the UPDATE failed with {error.sqlstate}: {error}"]
        actual = fetch_value(payment, "SELECT sum(balance) FROM accounts"), len(notices)
        expected = 101 * ROW_COUNT + 5, 0 if is_control else ROW_COUNT
        return [] if actual == expected else [f"the total and the notice count are {actual}, expected {expected}"]


run_reproduction(reproduce)
