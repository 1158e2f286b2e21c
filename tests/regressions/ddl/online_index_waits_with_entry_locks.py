"""CREATE INDEX CONCURRENTLY waits for an idle writer while it locks its other entries, so unrelated updates hang, and ordered ones deadlock.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: D2, D20; locks.md: "A forgotten open transaction blocks the DDL, but not the table". I4 for the deadlock.
Expected: as in PostgreSQL 15, an update of another row ends, at the latest after the documented 8 s. A single READ COMMITTED transfer,
    which is the only writer, gets no error.
Got: each update of an indexed column whose entry the build has written waits for as long as the idle transaction lasts, by default 2 h.
    If that transaction itself updates such a row, it gets 40P01.
Cause: src/sql/executor/write_operators.cc:83. Backfill() inserts with LockWaitPolicy::kWait, and RunBuildPass() (online_build.cc:60)
    writes all entries in one transaction, so it keeps their locks during each wait. The 8 s rule covers only its table locks, and the
    youngest member of a cycle is the client. A pass could skip a locked entry and leave it to the next one, as it does for changed keys.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import concurrent.futures
import time

import support
from ddl_support import execute_each, open_sessions, start_statements, try_execute

ROW_COUNT = 400_000
TIMEOUT_S = 25


def start_build(builder, writer, statement):
    """Starts the build, and opens a transaction of `writer` that has updated the row with the build's last key."""
    build = start_statements(builder, statement, delay_s=0)
    deadline = time.monotonic() + 30
    while not support.fetch_value(writer, "SELECT count(*) FROM pg_index WHERE NOT indisvalid"):
        assert time.monotonic() < deadline and not build.done(), "the unfinished index was not seen"
    time.sleep(0.02)  # The transaction is then younger than the build's pass.
    execute_each(writer, "BEGIN ISOLATION LEVEL READ COMMITTED", "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    time.sleep(5)
    return build


def reproduce(is_control):
    violations = []
    statement = f"CREATE INDEX CONCURRENTLY accounts_index ON accounts ({'branch' if is_control else 'balance'})"
    update = f"UPDATE accounts SET balance = balance - 1 WHERE id = {ROW_COUNT}"
    with open_sessions(3) as (_, builder, writer, other):
        execute_each(builder, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, branch int)",
                     f"INSERT INTO accounts SELECT n, 10 * ({ROW_COUNT} - n), n FROM generate_series(1, {ROW_COUNT}) n")
        build = start_build(builder, writer, statement)
        unrelated_update = start_statements(other, update)
        if concurrent.futures.wait([unrelated_update], TIMEOUT_S).not_done:
            violations.append(f"the update of a row that no client has locked still waits after {TIMEOUT_S} s")
        writer.execute("COMMIT")
        assert build.result(60) is None and unrelated_update.result(60) is None

        builder.execute("DROP INDEX accounts_index")
        build = start_build(builder, writer, statement)
        if state := try_execute(writer, update, "COMMIT"):
            violations.append(f"the only writer, at READ COMMITTED, got {state}")
            writer.execute("ROLLBACK")
        assert build.result(60) is None
    return violations


support.run_reproduction(reproduce)
