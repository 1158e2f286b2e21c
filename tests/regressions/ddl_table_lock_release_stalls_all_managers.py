"""One COMMIT of a LOCK TABLE over 1,000 tables, with 100 waiters, stops every transaction of the cluster for more than 10 s.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: P5, L14, B6
Expected: an INSERT into an unrelated table finishes within 10 s.
Got: it fails with 57P03 after 15 s. In one longer run no INSERT succeeded within 90 s; with 300 tables the outage lasted 20 s.
Cause: AdvanceQueues() (src/manager/global_lock_table.cc:136-149) calls MustWait() for each waiter once per released key, and each
call scans the queue of each of the waiter's keys: keys^2 * waiters^2 steps, in the state machine that all three managers apply.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from ddl_support import execute_each, open_sessions, start_statements

TABLE_COUNT = 1000
WAITER_COUNT = 100


def reproduce(is_control):
    with open_sessions(3 + WAITER_COUNT) as (_, writer, holder, migration, *waiters):
        tables = [f"entries_{index}" for index in range(TABLE_COUNT)]
        writer.execute(";".join(f"CREATE TABLE {table} (id int)" for table in ["unrelated", *tables, "entries_today"]))
        execute_each(holder, "BEGIN", f"LOCK TABLE {','.join(tables)} IN ACCESS SHARE MODE")
        execute_each(migration, "BEGIN", "ALTER TABLE entries_today ADD note text")
        for waiter in [] if is_control else waiters:
            waiter.pgconn.send_query(f"BEGIN; LOCK TABLE {','.join(tables)}, entries_today IN ACCESS SHARE MODE".encode())
            time.sleep(0.02)
        time.sleep(1)
        writer.execute("INSERT INTO unrelated VALUES (1)")
        start_statements(holder, "COMMIT")
        start_time = time.monotonic()
        insert = start_statements(writer, "INSERT INTO unrelated VALUES (2)")
        support.wait_until(insert.done, 40)
        duration_s = time.monotonic() - start_time
        return [f"the INSERT took {duration_s:.0f} s; SQLSTATE: {insert.done() and insert.result()}"] if duration_s > 10 else []


support.run_reproduction(reproduce)
