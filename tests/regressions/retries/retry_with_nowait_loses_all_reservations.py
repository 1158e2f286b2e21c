"""A client's retry conflicts on the same row again if any statement of its transaction has NOWAIT or SKIP LOCKED.

Severity: promise
Trigger: plain use
Promise: G18
Expected: the retry reserves the row of its conflict, and commits.
Got: a second 40001 on that row.
Cause: TransactionBlock::RecordConflict() drops all rows of such a transaction, although the conflicting statement may wait for
  locks, and although the reservation of a free row needs no wait.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements, try_execute

UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
READ = "SELECT count(*) FROM accounts"
CLAIM = "SELECT FROM accounts WHERE id = 2 FOR UPDATE SKIP LOCKED"
# The statements of a transaction, and whether another one holds row 1 at the start of its retry.
CASES = [([READ, CLAIM, UPDATE], True), ([CLAIM, UPDATE], False), ([READ, "SELECT FROM accounts WHERE id = 1 FOR UPDATE NOWAIT"], False)]


def fail_with_conflict(worker, competitor, statements):
    execute_each(worker, "BEGIN", statements[0])
    competitor.execute(UPDATE)
    assert try_execute(worker, *statements[1:]) == "40001"
    worker.rollback()


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, worker, competitor):
        competitor.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0)")
        for statements, is_row_held in [([READ, UPDATE], True)] if is_control else CASES:
            fail_with_conflict(worker, competitor, statements)
            if is_row_held:
                execute_each(competitor, "BEGIN", UPDATE)
            first_statement = start_statements(worker, "BEGIN", statements[0], delay_s=0.1)
            if not is_row_held:
                first_statement.result()
            competing_commit = start_statements(competitor, "COMMIT" if is_row_held else UPDATE, delay_s=0.1)
            if sqlstate := first_statement.result() or try_execute(worker, *statements[1:], "COMMIT"):
                violations.append(f"the retry of {statements} failed with {sqlstate}")
            worker.rollback()
            competing_commit.result()

        fail_with_conflict(worker, competitor, [CLAIM, UPDATE])
        execute_each(competitor, "BEGIN", UPDATE)
        if not start_statements(worker, "BEGIN", CLAIM, delay_s=0.9).done():
            violations.append("a first statement with SKIP LOCKED waited for a reservation")
    return violations


support.run_reproduction(reproduce)
