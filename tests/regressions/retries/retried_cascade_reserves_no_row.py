"""A cascading DELETE of a parent that keeps getting children fails with 40001 in every retry.

Severity: promise (starvation). PostgreSQL at REPEATABLE READ should give the same errors (not run), but promises nothing of a retry.
Trigger: plain use, such as closing an account that receives payments
Promise: G18
Expected: the retry on the same connection reserves the parent before its snapshot and commits, as it does if each payment also
updates the parent (the control).
Got: all attempts get 40001, "concurrent update". The automatic retry of a whole transaction also made no progress in a run of 3 s.
Cause: the removal check after the cascade (ForeignKeyPlanner::BuildRemovalCheck(), src/sql/planner/foreign_keys.cc) raises 40001
without a conflict key, and FOR KEY SHARE leaves no lock marker. So Attempt::contended_row stays empty, and neither
DistributedTransaction::Retry() nor BeginClientRetry() reserves the parent.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib

import psycopg

import support

INSERT_ENTRY = "INSERT INTO entries VALUES (5, 1)"
UPDATE_ACCOUNT = "UPDATE accounts SET balance = balance + 5 WHERE id = 1"
DEFINITIONS = ["(id int PRIMARY KEY, number int, balance int)", "(id int UNIQUE, number int PRIMARY KEY, balance int)",
               "(id int PRIMARY KEY, number int, balance int) DISTRIBUTE BY REPLICATION"]


def try_deletion(client, payer, payment):
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        with client.transaction():
            client.execute("SELECT balance FROM accounts WHERE id = 1")
            with contextlib.suppress(psycopg.errors.LockNotAvailable):  # The retry has reserved the account.
                payer.execute(payment)
            client.execute("DELETE FROM accounts WHERE id = 1")
        return True
    return False


def reproduce(is_control):
    violations = []
    payment = f"{UPDATE_ACCOUNT}; {INSERT_ENTRY}" if is_control else INSERT_ENTRY
    with support.start_cluster(group_count=4) as cluster:
        client, payer = [support.connect(url, prepare_threshold=None) for url in cluster.urls]
        payer.execute("SET lock_timeout = '20ms'")
        for definition in DEFINITIONS:
            client.execute(f"""DROP TABLE IF EXISTS entries, accounts; CREATE TABLE accounts {definition}; INSERT INTO accounts VALUES (1, 7, 0);
                CREATE TABLE entries (amount int, account_id int REFERENCES accounts (id) ON DELETE CASCADE)""")
            if not any(try_deletion(client, payer, payment) for _ in range(2)):
                violations.append(f"the retry of the DELETE from accounts {definition} got 40001")
        return violations


support.run_reproduction(reproduce)
