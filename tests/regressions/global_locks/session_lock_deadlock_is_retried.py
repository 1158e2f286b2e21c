"""A deadlock of two session-level advisory locks is reported only after 20 s.

Severity: promise (long wait)
Trigger: plain use
Promise: G29; docs/locks.md: "The request that closes it fails at once"
Expected: 40P01 at once, as in an open transaction block (the control).
Got: 40P01 after 20 s, for which both clients wait.
Cause: Session::ShouldRetry() repeats the victim's statement, although the cycle goes through a session-level lock of an earlier
  transaction, which no retry releases. On 7fa759d the first of STATEMENTS has the bug. The second has it since
  "Check SET ROLE against the latest roles, and retry with session locks".
Repeats: 3 of 3 runs; control 0 of 1.
"""

import time

import support
from commit_support import open_transaction, run_query_string, start_query_string

STATEMENTS = {
    "SELECT pg_advisory_lock(1)": "40P01",
    "SELECT pg_advisory_lock(3), pg_advisory_lock(1)": "40P01",
    "INSERT INTO free_table VALUES (1); SELECT pg_advisory_xact_lock(4); SELECT pg_advisory_xact_lock(1)": "40P01",
    "BEGIN; LOCK TABLE locked_table; COMMIT": "40P01",
    "INSERT INTO locked_table VALUES (1)": "40001",
}


def wait_for_waiters(connection, waiter_count):
    assert support.wait_until(lambda: support.fetch_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted") == waiter_count)


def check_unrelated_deadlock_is_retried(url, victim):
    """`victim` holds session-level locks, and closes a cycle of transaction-level locks."""
    blocker, opponent = (open_transaction(url, f"SELECT pg_advisory_xact_lock({key})") for key in (11, 12))
    victim_future = start_query_string(victim, ";".join(f"SELECT pg_advisory_xact_lock({key})" for key in (10, 11, 12)))
    observer = support.connect(url)
    wait_for_waiters(observer, 2)
    opponent_future = start_query_string(opponent, "SELECT pg_advisory_xact_lock(10); COMMIT")
    wait_for_waiters(observer, 3)
    blocker.execute("COMMIT")
    sqlstate = opponent_future.result().sqlstate or victim_future.result().sqlstate
    return [f"a deadlock of transaction-level locks gave {sqlstate}"] if sqlstate else []


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        waiter, victim = (support.connect(cluster.urls[0]) for _ in range(2))
        waiter.execute("CREATE TABLE locked_table (id int); CREATE TABLE free_table (id int)")
        waiter.execute("BEGIN; LOCK TABLE locked_table; SELECT pg_advisory_lock(1)")
        victim.execute("SELECT pg_advisory_lock(2); SET statement_timeout = '5s'")
        start_query_string(waiter, "SELECT pg_advisory_lock(2)")
        wait_for_waiters(victim, 1)
        for statement, expected in STATEMENTS.items():
            if is_control:
                victim.execute("BEGIN")
            start_time = time.monotonic()
            sqlstate = run_query_string(victim, statement).sqlstate
            if sqlstate != expected or time.monotonic() - start_time > 5:
                violations.append(f"{statement}: expected {expected}, got {sqlstate} after {time.monotonic() - start_time:.1f} s")
            victim.execute("ROLLBACK")
        return violations + check_unrelated_deadlock_is_retried(cluster.urls[0], victim)


support.run_reproduction(reproduce)
