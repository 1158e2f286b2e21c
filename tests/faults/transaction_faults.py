"""Coordinators and clients that fail at a chosen point of a transaction on every group."""

import contextlib
import select
import signal
import socket
import time

import psycopg

from availability_checks import OUTAGE_LIMIT
from data_checks import SETTLE_LIMIT
from history import get_time
from testbed import MANAGER

VANISHED_CLIENT_LIMIT = 75  # TCP keepalive gives up after 60 s.


def lock_markers(connection):
    """Starts a transaction that writes all marker rows, and returns its ID and their new value."""
    connection.execute("BEGIN")
    (transaction_id,) = connection.execute("SELECT pg_current_xact_id()::text").fetchone()
    rows = connection.execute("UPDATE fault_markers SET value = value + 1 RETURNING value")
    return transaction_id, rows.fetchone()[0]


def send_query(connection, query):
    connection.pgconn.send_query(query.encode())
    connection.pgconn.flush()


def wait_for_outcome(injection, transaction_id, new_value):
    """Returns the final status, after comparing it with the rows and the in-flight list."""
    deadline = get_time() + SETTLE_LIMIT
    with injection.testbed.connect(injection.get_healthy_coordinators()[0]) as connection:
        status = "in progress"
        while status == "in progress" and get_time() < deadline:
            time.sleep(0.02)
            (status,) = connection.execute(f"SELECT pg_xact_status('{transaction_id}')").fetchone()
            values = {row[0] for row in connection.execute("SELECT value FROM fault_markers")}
            injection.expect(len(values) == 1, f"a snapshot has the marker values {values}")
        injection.expect((status, values) in [("committed", {new_value}),
                                              ("aborted", {new_value - 1})],
                         f"{transaction_id} wrote {new_value} and is {status}, with rows {values}")
    return status


def interrupt_commit(injection, signal_number, prepare_count, decision_count=None):
    """Stops the coordinator when its prepares, and its decisions, have reached that many groups.

    With a decision_count of None, its commit does not reach the manager.
    """
    testbed, coordinator = injection.testbed, injection.nodes
    primaries = [testbed.get_primary(group) for group in testbed.groups]
    managers = testbed.get_members(MANAGER)
    with contextlib.closing(testbed.connect(injection.node)) as connection:
        transaction_id, new_value = lock_markers(connection)
        testbed.cut_input(primaries[prepare_count:] or managers, coordinator)
        send_query(connection, "COMMIT")
        time.sleep(0.05)
        if decision_count is not None:
            testbed.cut_input(primaries[decision_count:], coordinator)
            testbed.cut_input(managers, [])
            select.select([connection], [], [], 2)
        if signal_number == signal.SIGKILL:
            testbed.stop(coordinator)
        else:
            testbed.send_signal(coordinator, signal_number)
        status = wait_for_outcome(injection, transaction_id, new_value)
        print(f"  the interrupted transaction is {status}", flush=True)
        injection.wait_for_failover()
        testbed.heal_network()
        if signal_number == signal.SIGKILL:
            return testbed.start(coordinator)
        testbed.send_signal(coordinator, signal.SIGCONT)
        response = connection.pgconn.get_result()
        is_acknowledged = response.command_status == b"COMMIT"
        sqlstate = response.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
        injection.expect(is_acknowledged == (status == "committed") or sqlstate == b"08007",
                         f"{transaction_id} is {status}, but its client got {sqlstate or 'COMMIT'}")


def delay_first_snapshot(injection):
    """A first statement is answered by a primary that is replaced before the snapshot arrives.

    Meanwhile all marker rows are incremented. The transaction must fail, or read equal values.
    """
    testbed = injection.testbed
    coordinator = injection.generator.choice(testbed.coordinators)
    injection.add_affected([coordinator])
    keys = list(testbed.marker_keys)
    locked_key = keys.pop(injection.node.group)
    query = "SELECT value FROM fault_markers WHERE id = {}"
    with contextlib.closing(testbed.connect(coordinator)) as connection:
        connection.pgconn.prepare(b"lock", f"{query.format(locked_key)} FOR UPDATE".encode())
        connection.pgconn.exec_prepared(b"lock", [])
        connection.execute("BEGIN")
        testbed.cut_input([coordinator], testbed.get_members(MANAGER))
        connection.pgconn.send_query_prepared(b"lock", [])
        connection.pgconn.flush()
        time.sleep(0.03)
        testbed.stop(injection.nodes)
        # An early prepare keeps the lock across the failover, so this write may not commit.
        is_written = testbed.wait_for_writes(injection.get_healthy_coordinators()[0], 1)
        testbed.heal_network()
        response, _ = connection.pgconn.get_result(), connection.pgconn.get_result()
        sqlstate = response.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
        print(f"  the rows were {'incremented' if is_written else 'not incremented'}, and the "
              f"statement got {response.error_message.decode().strip() or 'a row'}", flush=True)
        injection.expect(sqlstate in (None, b"40001"), f"the first statement got {sqlstate}")
        if sqlstate is None:
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                values = {int(response.get_value(0, 0)),
                          *connection.execute(query.format(keys[0])).fetchone()}
                injection.expect(len(values) == 1, f"a snapshot has the marker values {values}")
    injection.wait_for_failover()
    testbed.start(injection.nodes)


@contextlib.contextmanager
def abandon_transaction(injection, release_limit, settings=""):
    """Yields a connection that holds the marker rows' locks, then expects their release."""
    testbed = injection.testbed
    with contextlib.closing(testbed.connect(testbed.coordinators[0], options=settings)) as client:
        transaction_id, _ = lock_markers(client)
        injection.fault.abandoned_ids.append(int(transaction_id))
        yield client
        injection.expect(testbed.wait_for_writes(testbed.coordinators[-1], release_limit),
                         f"the client's locks are still held after {release_limit} s")
        print(f"  locks released after {get_time() - injection.fault.start:.1f} s", flush=True)


def idle_in_transaction(injection):
    settings = "-c idle_in_transaction_session_timeout=1000"
    with abandon_transaction(injection, OUTAGE_LIMIT, settings):
        pass


def stop_reading(injection):
    settings = "-c statement_timeout=1000 -c idle_in_transaction_session_timeout=1000"
    with abandon_transaction(injection, OUTAGE_LIMIT, settings) as client:
        send_query(client, "SELECT * FROM fault_accounts;" * 20)


def vanish(injection, query=None):
    """The client's packets stop without a FIN. The session has the default settings."""
    host = injection.testbed.coordinators[0].host
    with abandon_transaction(injection, VANISHED_CLIENT_LIMIT) as client:
        if query:
            send_query(client, query)
        time.sleep(0.1)
        with socket.fromfd(client.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client_socket:
            address, port = client_socket.getsockname()
        host.drop_input(f"ip saddr {address} tcp sport {port}")
    host.drop_input()


def vanish_before_response(injection):
    """TCP sends no keepalive probe while the response is unacknowledged."""
    vanish(injection, "SELECT pg_sleep(1)")
