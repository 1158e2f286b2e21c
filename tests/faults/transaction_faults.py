"""Coordinators and clients that fail at a chosen point of a transaction on every group."""

import contextlib
import signal
import socket
import time

import psycopg

from availability_checks import OUTAGE_LIMIT
from data_checks import SETTLE_LIMIT
from history import get_time
from testbed import MANAGER
from workloads import IDLE_DURATION

COMMIT_STEP_TIMEOUT = 5
LOCK_MERCHANT = b"BEGIN; SELECT FROM fault_merchants WHERE id = 0 FOR UPDATE"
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


def expect_rows(injection, connection, query, expected_values):
    """Repeats the query until it returns those values, in any order."""
    deadline = get_time() + COMMIT_STEP_TIMEOUT
    while (values := sorted(row[0] for row in connection.execute(query))) != expected_values:
        if get_time() > deadline:
            return injection.expect(False, f"{query} returns {values}; expected {expected_values}")
        time.sleep(0.005)


def interrupt_commit(injection, signal_number, prepare_count, decision_count=None):
    """Stops the coordinator when its prepares, and its decisions, have reached that many groups.

    With a decision_count of None, its commit does not reach the manager.
    """
    testbed, coordinator = injection.testbed, injection.nodes
    primaries = [testbed.get_primary(group) for group in testbed.groups]
    managers = testbed.get_members(MANAGER)
    manager_primary = testbed.get_primary(MANAGER)
    participants = primaries + managers
    reached_count = prepare_count if decision_count is None else decision_count
    blocked_nodes = primaries[reached_count:] or managers
    forwarders = [node for node in participants if node not in blocked_nodes]
    with (contextlib.closing(testbed.connect(injection.node)) as connection,
          testbed.connect(injection.get_healthy_coordinators()[0]) as observer):
        testbed.cut_input([node for node in testbed.nodes if node not in participants], coordinator)
        transaction_id, new_value = lock_markers(connection)
        prepared_groups = ("SELECT group_id FROM snapshard_prepared_transactions "
                           f"WHERE xid = '{transaction_id}'")
        time.sleep(IDLE_DURATION)  # Until any early prepare has been withdrawn.
        with observer.transaction():  # Its one snapshot precedes the manager's pause.
            expect_rows(injection, observer, prepared_groups, [])
            if decision_count is None:
                testbed.cut_input(blocked_nodes, coordinator + forwarders)
            else:
                testbed.send_signal([manager_primary], signal.SIGSTOP)
            send_query(connection, "COMMIT")
            expect_rows(injection, observer, prepared_groups, testbed.groups[:prepare_count])
            if decision_count is not None:
                testbed.cut_input(blocked_nodes, coordinator + forwarders)
                testbed.send_signal([manager_primary], signal.SIGCONT)
        if decision_count is not None:
            expect_rows(injection, observer, f"SELECT pg_xact_status('{transaction_id}')",
                        ["committed"])
            expect_rows(injection, observer, f"{prepared_groups} AND group_id < {decision_count}",
                        [])
        if signal_number == signal.SIGKILL:
            testbed.stop(coordinator)
        else:
            testbed.send_signal(coordinator, signal_number)
        # A group also fetches a late decision from the manager, so this count can be lower.
        undecided_count = observer.execute(prepared_groups).rowcount
        testbed.cut_input(blocked_nodes, coordinator)
        status = wait_for_outcome(injection, transaction_id, new_value)
        print(f"  {undecided_count} groups were left prepared, and the transaction is {status}",
              flush=True)
        injection.expect((status == "aborted") == (decision_count is None),
                         f"{transaction_id} is {status} with decision_count={decision_count}")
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


def abort_commit_chains(injection):
    """Kills a coordinator whose transactions have passed on their locks, but cannot commit."""
    testbed = injection.testbed
    with testbed.connect(injection.get_healthy_coordinators()[0]) as connection:
        # The clients of all coordinators queue behind this lock, and have their IDs by then.
        while connection.pgconn.exec_(LOCK_MERCHANT).error_message:
            connection.execute("ROLLBACK")
        time.sleep(0.2)
        testbed.cut_input(testbed.get_members(MANAGER), injection.nodes)
        connection.execute("ROLLBACK")
        time.sleep(0.1)  # A link moves to a forwarder after 0.5 s.
        testbed.stop(injection.nodes)
    injection.wait_for_failover()
    testbed.heal_network()
    testbed.start(injection.nodes)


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
        testbed.cut_input([coordinator], injection.get_other_nodes())  # Any could forward.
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
        # A transaction stays in flight while it waits for a lock, so each attempt is short.
        deadline = get_time() + release_limit
        while not testbed.wait_for_writes(testbed.coordinators[-1],
                                          min(OUTAGE_LIMIT, deadline - get_time())):
            if get_time() >= deadline:
                injection.expect(False, f"the client's locks are held after {release_limit} s")
                return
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
