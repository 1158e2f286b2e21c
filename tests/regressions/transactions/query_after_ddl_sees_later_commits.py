"""A transaction's first query sees the commits since its earlier DDL, also if that was rolled back to a savepoint.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: no row that was inserted after the DDL, as in PostgreSQL 15 under REPEATABLE READ and in 45c4b11.
Got: the later row.
Cause: TransactionBlock::NeedsSnapshot() renews the snapshot for each statement up to the first query. That is right after LOCK TABLE,
  which takes no snapshot in PostgreSQL, but not after DDL, which does.
"""

import support
from commit_support import run_query_string

# The statements that precede the other session's INSERT, those that follow it, and the number of its rows that the first query sees.
CASES = [
    (["SAVEPOINT s", "ALTER TABLE jobs ADD note text", "ROLLBACK TO s"], [], 0),
    (["SAVEPOINT s", "ALTER TABLE jobs ADD id int", "ROLLBACK TO s"], [], 0),
    (["ALTER TABLE jobs ADD note text"], [], 0),
    (["CREATE TABLE notes (id int)"], ["SET CONSTRAINTS ALL DEFERRED"], 0),
    (["CREATE TABLE IF NOT EXISTS jobs (id int)"], [], 0),
    (["LOCK TABLE jobs"], [], 1),
]
# Unlike in PostgreSQL, a lock before the first query renews the snapshot (docs/locks.md).
LOCK_CASES = [
    (["CREATE TABLE notes (id int)"], ["LOCK TABLE payments"], 1),
    (["CREATE TABLE notes (id int)"], ["ALTER TABLE payments ADD note text"], 1),
    (["CREATE TABLE notes (id int)"], ["SELECT pg_advisory_xact_lock(1)"], 1),
]


def check_cases(reader, writer, cases):
    violations = []
    writer.execute("CREATE TABLE jobs (id int); CREATE TABLE payments (id int)")
    for payment_id, (earlier_statements, later_statements, expected_count) in enumerate(cases):
        for statement in ["BEGIN ISOLATION LEVEL REPEATABLE READ", *earlier_statements]:
            run_query_string(reader, statement)
        writer.execute(f"INSERT INTO payments VALUES ({payment_id})")
        for statement in later_statements:
            reader.execute(statement)
        row_count = support.fetch_value(reader, f"SELECT count(*) FROM payments WHERE id = {payment_id}")
        if row_count != expected_count:
            violations.append(f"after {earlier_statements + later_statements}, the query sees {row_count} rows; expected {expected_count}")
        reader.execute("ROLLBACK")
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        return check_cases(*map(support.connect, cluster.urls), LOCK_CASES if is_control else CASES + LOCK_CASES)


support.run_reproduction(reproduce)
