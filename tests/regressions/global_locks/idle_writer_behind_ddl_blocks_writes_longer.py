"""Behind waiting DDL, each further overlapping idle writer blocks all writers of the table for twice as long: 2 s, 4 s, 8 s, 16 s.

Severity: hang
Trigger: plain use
Promise: D2 (docs/locks.md states the doubling, and that a forgotten open transaction blocks the DDL, but not the table)
Expected: an INSERT of another row beside a waiting CREATE INDEX finishes within 10 s.
Got: the fourth one still waits after 10 s. A single idle writer causes only one wait of 2 s.
Cause: TransactionLocks::SendRequest() (src/coordinator/transaction/transaction_locks.cc) doubles drain_timeout without a limit, and
  a draining request blocks new writers while it waits for one that began after its announcement.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from ddl_support import execute_each, open_sessions, start_statements

INSERTION = "INSERT INTO payments VALUES (1)"


def reproduce(is_control):
    with open_sessions(4) as (_, builder, previous_idle, next_idle, writer):
        execute_each(previous_idle, "CREATE TABLE payments (id int, reference int)", "BEGIN", INSERTION)
        start_statements(builder, "CREATE INDEX ON payments (reference)")
        for round_number in range(1, 5):
            time.sleep(1)  # The DDL announces its request.
            if not is_control:
                execute_each(next_idle, "BEGIN", INSERTION)
                start_statements(previous_idle, "COMMIT", delay_s=1)
                previous_idle, next_idle = next_idle, previous_idle
            if not support.wait_until(start_statements(writer, INSERTION).done, timeout_s=10):
                return [f"the INSERT of round {round_number} still waits after 10 s"]
        return []


support.run_reproduction(reproduce)
