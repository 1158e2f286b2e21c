"""One INSERT ... ON CONFLICT DO UPDATE of a unique column stops all payments to that row with deadlocks.

Severity: hang (regression)
Trigger: plain use
Promise: G24, Q1, Q6, G18
Expected: as on 45c4b11, and as with a plain UPDATE, a payment (insert a referencing row, then update the balance) gets no 40P01
from a change of the account's email that is waiting.
Got: the payment gets 40P01. With 16 paying clients, 400 payments per second fell to 0 or 1, and the upsert still waited after 10 s (2 of 3 runs).
Cause: c18cb48 predicts the lock mode only in WriteRowOperator. An upsert locks the existing row earlier, always in kNoKeyUpdate
(src/sql/planner/modification_nodes.cc:216 and 233), and keeps that lock while its upgrade to kUpdate waits for the kKeyShare holders.
Repeats: 3 of 3 runs; control (a plain UPDATE) 0 of 1; 45c4b11 0 of 1.
"""

import time

import psycopg

import storage_support
import support

SETUP = """
CREATE TABLE addresses (email text PRIMARY KEY);
CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, balance int,
                       email text UNIQUE REFERENCES addresses ON UPDATE CASCADE);
CREATE TABLE entries (account_id int REFERENCES accounts);
INSERT INTO addresses VALUES ('a'), ('b');
INSERT INTO accounts VALUES (1, 7, 0, 'a');
"""
UPDATE = "UPDATE accounts SET email = 'b' WHERE id = 1"
UPSERT = "INSERT INTO accounts VALUES (1, 7, 0, 'b') ON CONFLICT"
KEY_CHANGES = [
    f"{UPSERT} (id) DO UPDATE SET email = excluded.email",
    f"{UPSERT} (code) DO UPDATE SET email = coalesce(excluded.email, accounts.email)",
    f"{UPSERT} (id) DO UPDATE SET email = (SELECT max(email) FROM addresses)",
    "UPDATE accounts SET email = 'b' WHERE code = 7",
    "UPDATE accounts SET email = 'b' FROM generate_series(1, 2) g WHERE id = g",
    "UPDATE addresses SET email = 'c' WHERE email = 'a'",
]
# Its upserts keep the email, so they must not wait for the first payment.
PAYMENT = [
    "BEGIN",
    "SET LOCAL lock_timeout = '5s'",
    "INSERT INTO entries VALUES (1)",
    "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
    f"{UPSERT} (id) DO UPDATE SET email = 'a'",
    f"{UPSERT} (code) DO UPDATE SET email = excluded.email WHERE accounts.balance < 0",
    "COMMIT",
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        url = cluster.urls[0]
        first_payment, second_payment = support.connect(url), support.connect(url)
        for key_change in [UPDATE] if is_control else KEY_CHANGES:
            first_payment.execute(SETUP)
            first_payment.execute("BEGIN")
            first_payment.execute("INSERT INTO entries VALUES (1)")
            thread = storage_support.start_statement(url, key_change)
            time.sleep(1)
            if not thread.is_alive():
                violations.append(f"{key_change}: did not wait for the first payment")
            try:
                for statement in PAYMENT:
                    second_payment.execute(statement)
            except (psycopg.errors.DeadlockDetected, psycopg.errors.LockNotAvailable) as error:
                violations.append(f"{key_change}: the second payment got {error.sqlstate}")
                second_payment.execute("ROLLBACK")
            first_payment.execute("ROLLBACK")
            thread.join()
            first_payment.execute("DROP TABLE entries, accounts, addresses")
    return violations


support.run_reproduction(reproduce)
