"""An exclusive advisory lock is not granted while overlapping transactions write a row and then take the shared lock.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: G25, Q1
Expected: later shared requests queue behind the exclusive one, as in PostgreSQL, so it is granted within about 0.2 s.
Got: it still waits after 15 s.
Cause: src/manager/global_lock_table.cc:153 lets a client that holds any lock bypass every queue, and
src/coordinator/transaction/transaction_locks.cc:140-145 reports the implicit lock of each earlier write as held.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import threading
import time

import support
from ddl_support import executor, open_sessions, start_statements, try_execute


def write_payments(connection, statements, stop_event):
    while not stop_event.is_set():
        try_execute(connection, "BEGIN", *statements)
        time.sleep(0.2)
        connection.execute("COMMIT")


def reproduce(is_control):
    with open_sessions(5) as (_, maintenance, *writers):
        maintenance.execute("CREATE TABLE payments (amount int)")
        statements = ["INSERT INTO payments VALUES (1)", "SELECT pg_advisory_xact_lock_shared(1)"]
        stop_event = threading.Event()
        for writer in writers:
            executor.submit(write_payments, writer, statements[::-1] if is_control else statements, stop_event)
            time.sleep(0.05)
        lock = start_statements(maintenance, "SELECT pg_advisory_xact_lock(1)")
        is_granted = support.wait_until(lock.done, 15)
        stop_event.set()
        return [] if is_granted else ["the exclusive request still waits after 15 s"]


support.run_reproduction(reproduce)
