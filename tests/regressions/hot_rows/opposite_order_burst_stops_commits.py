"""One burst of transfers in both directions between hot accounts nearly stops their commits for over 10 s after the last one was sent.

Severity: hang
Trigger: plain use
Promise: when an overload ends, the commit rate returns within 10 s; P5; G23 (a deadlock ends "usually within 0.1 s"); G16
Expected: the deadlocks are the application's, but each client has sent only one transfer, so all are answered within 10 s.
Got: 1,000 transfers among 3 accounts take 14 to 15 s, against 1 to 2 s in one order.
Cause: each cycle stops the queues of its rows until a probe finds it, and a request probes at most every 10 ms
  (src/datanode/deadlock_detector.cc). The next waiters then form the next cycle.
Control: each transfer updates its accounts in ascending order.
"""

import random
import time

import stress_load_support
import support

CLIENT_COUNT = 1000
HOT_ACCOUNT_IDS = [1, 2, 3]
RECOVERY_TIMEOUT_S = 10


def measure_burst(connections, is_ordered):
    """Sends one transfer on each connection. Returns the time from the last request to the last response, and the number of errors."""
    for connection in connections:
        account_ids = random.sample(HOT_ACCOUNT_IDS, 2)
        updates = [f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}" for account_id in (sorted(account_ids) if is_ordered else account_ids)]
        connection.pgconn.send_query(";".join([*updates, "INSERT INTO entries (amount) VALUES (1)"]).encode())
    start_time = time.monotonic()
    error_count = sum(bool(result.error_message) for connection in connections for result in iter(connection.pgconn.get_result, None))
    return time.monotonic() - start_time, error_count


def reproduce(is_control):
    with stress_load_support.open_connections(CLIENT_COUNT) as (_, connections):
        connections[0].execute("CREATE TABLE entries (id bigserial PRIMARY KEY, amount bigint)")
        baseline_duration_s, _ = measure_burst(connections, is_ordered=True)
        duration_s, error_count = measure_burst(connections, is_ordered=is_control)
        summary = f"{CLIENT_COUNT} transfers took {duration_s:.1f} s and had {error_count} errors, against {baseline_duration_s:.1f} s in one order"
        print(summary)
        # The baseline allows for a busy machine.
        return [summary] if duration_s > max(RECOVERY_TIMEOUT_S, 5 * baseline_duration_s) else []


support.run_reproduction(reproduce)
