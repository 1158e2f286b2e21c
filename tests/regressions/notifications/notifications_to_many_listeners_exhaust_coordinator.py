"""One bulk UPDATE with a NOTIFY trigger blocks the event loop of 300 listeners and takes gigabytes, so unrelated transactions fail.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12; L14; F14 (the transaction is within its 16 MiB, and each listener within its 32 MiB)
Expected: other sessions are served and commit, and the coordinator stays near its query_memory_mb of 512. It may disconnect listeners.
Got: the loop is blocked for 7 to 9 s, the manager expires the coordinator's session, and the RSS reaches 3.4 GB, although every listener reads at once.
  Both grow with listeners times notifications, up to 48 MiB for each listener. The limits allow 65,000 listeners on a loop.
Cause: SessionServer::HandleRequest() (src/coordinator/session/session_server.cc:110) delivers a transaction's notifications to all sessions in one step.
  Session::ReceiveNotifications() (src/coordinator/session/protocol/notifications.cc:41) encodes a private copy for each listener, and charges it to no limit.
  From reading: listeners that do not read, or that are in a transaction, accumulate the same memory from small transactions.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import os
import select
import threading

import stress_support
import support

LISTENER_COUNT = 300
ROW_COUNT = 100_000


def discard_input(descriptors):
    poller = select.epoll()
    for descriptor in descriptors:
        poller.register(descriptor, select.EPOLLIN)
    while events := poller.poll(120):
        for descriptor, _ in events:
            try:
                if not os.read(descriptor, 1 << 20):
                    poller.unregister(descriptor)
            except OSError:
                poller.unregister(descriptor)


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)")
        administrator.execute(f"INSERT INTO accounts SELECT id, 1000 FROM generate_series(1, {ROW_COUNT}) id")
        administrator.execute("""CREATE FUNCTION notify_change() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN PERFORM pg_notify('account_changed', row_to_json(NEW)::text); RETURN NULL; END $$""")
        administrator.execute("CREATE TRIGGER notify_change AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION notify_change()")
        listeners = [support.connect(cluster.urls[0], sslmode="disable") for _ in range(LISTENER_COUNT)]
        for listener in listeners[:1] if is_control else listeners:
            listener.execute("LISTEN account_changed")
        threading.Thread(target=discard_input, args=([listener.fileno() for listener in listeners],), daemon=True).start()

        def add_interest(connection):
            connection.execute("SET statement_timeout = 0")
            connection.execute("UPDATE accounts SET balance = balance + 1")
            stress_support.try_execute(connection, "SELECT pg_sleep(1)")

        violations = stress_support.find_event_loop_stall(cluster, add_interest)
        return [violation.removesuffix(", with statement_timeout = 1 s") for violation in violations] + stress_support.find_oversized_nodes(cluster, 1000)


support.run_reproduction(reproduce)
