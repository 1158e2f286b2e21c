"""Clients that run any query before an advisory lock or LOCK TABLE fail each other forever: almost none commits.

Severity: hang (livelock)
Trigger: plain use. Each client runs BEGIN; SELECT of its account; lock; check; write; COMMIT, and repeats it after 40001.
Promise: G25, G28; docs/guarantees.md, What a client must do (roll back, and run all of it again)
Expected: G28 allows 40001 for a read that would miss a holder's commit. So each commit fails each other client at most once,
and some client always commits, as with a row lock in the same position (the control).
Got: with 8 clients, a few commits at the start and then only 40001, hundreds per second, although no holder writes anything.
Cause: GlobalLockTable::Release() (src/manager/global_lock_table.cc) records a release in ReleaseHistory also for a transaction
that has aborted. The next waiter's snapshot precedes that release, so CheckAccessesAreCurrent() (transaction_locks.cc) fails its
first read, and its abort fails the next waiter. Each retry takes its snapshot before it queues, so the queue never empties.
docs/locks.md describes the single 40001, but not that failed attempts sustain it.
Repeats: 3 of 3 runs; control 0 of 2; 45c4b11 1 of 1.
"""

import concurrent.futures
import time

import psycopg

import support

CLIENT_COUNT = 8
DURATION_S = 4
MAX_FAILURE_COUNT_PER_COMMIT = 3 * CLIENT_COUNT
GLOBAL_LOCKS = ["SELECT pg_advisory_xact_lock(1)", "LOCK TABLE entries IN EXCLUSIVE MODE"]
ROW_LOCK = "SELECT FROM accounts WHERE id = 1 FOR UPDATE"


def run_payments(url, lock_statement, deadline):
    """Returns the numbers of commits and of failures."""
    commit_count = failure_count = 0
    with support.connect(url) as connection:
        while time.monotonic() < deadline:
            try:
                with connection.transaction():
                    connection.execute("SELECT name FROM accounts WHERE id = 1")
                    connection.execute(lock_statement)
                    connection.execute("SELECT sum(amount) FROM entries")
                    connection.execute("INSERT INTO entries VALUES (1)")
                commit_count += 1
            except psycopg.errors.SerializationFailure:
                failure_count += 1
    return commit_count, failure_count


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        support.connect(cluster.urls[0]).execute("""CREATE TABLE accounts (id int PRIMARY KEY, name text);
            CREATE TABLE entries (amount int); INSERT INTO accounts VALUES (1, 'shop')""")
        for lock_statement in [ROW_LOCK] if is_control else GLOBAL_LOCKS:
            deadline = time.monotonic() + DURATION_S
            futures = [executor.submit(run_payments, cluster.urls[index % 2], lock_statement, deadline) for index in range(CLIENT_COUNT)]
            commit_count, failure_count = map(sum, zip(*[future.result() for future in futures]))
            summary = f"{lock_statement}: {commit_count} commits and {failure_count} times 40001 in {DURATION_S} s"
            print(summary)
            if failure_count > MAX_FAILURE_COUNT_PER_COMMIT * commit_count:
                violations.append(summary)
    return violations


support.run_reproduction(reproduce)
