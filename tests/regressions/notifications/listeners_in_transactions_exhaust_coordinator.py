"""Each listener that is in a transaction keeps its own copy of the undelivered notifications.

Severity: crash
Trigger: plain use
Promise: L12; F14
Expected: 100 listeners share the 14 MB. Each gets those of its channels in order, before its COMMIT returns.
Got: the coordinator takes over 1 GB.
Cause: Session::ReceiveNotifications() encoded a copy for each listener.
"""

import stress_support
import support

LISTENER_COUNT = 100
NOTIFICATION_COUNT = 2000


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        listeners = [support.connect(cluster.urls[0]) for _ in range(3 if is_control else LISTENER_COUNT)]
        for listener in listeners:
            listener.execute("LISTEN channel_0; LISTEN channel_1; LISTEN channel_2")
            listener.execute("BEGIN")
        sender = support.connect(cluster.urls[0])
        sender.execute(f"""SELECT pg_notify('channel_' || id % 7 % 3, rpad(id::text, 7000)) FROM generate_series(1, {NOTIFICATION_COUNT}) id""")
        sender.execute("SELECT pg_sleep(0.1)")
        violations = []
        for removed_index, listener in enumerate(listeners[:3]):
            received_ids = []
            listener.add_notify_handler(lambda notification, ids=received_ids: ids.append(int(notification.payload.strip())))
            listener.execute(f"UNLISTEN *; LISTEN channel_{(removed_index + 1) % 3}; LISTEN channel_{(removed_index + 2) % 3}; COMMIT")
            expected_ids = [number for number in range(1, NOTIFICATION_COUNT + 1) if number % 7 % 3 != removed_index]
            if received_ids != expected_ids:
                violations.append(f"listener {removed_index} got {len(received_ids)} notifications, expected {len(expected_ids)} in order")
        return violations + stress_support.find_oversized_nodes(cluster, 700)


support.run_reproduction(reproduce)
