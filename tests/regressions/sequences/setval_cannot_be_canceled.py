"""statement_timeout does not end a setval() that waits for the manager.

Severity: promise
Trigger: ordinary fault
Promise: C8, C10, D15
Expected: 57014 after 0.2 s. If the setval() reaches the manager later, nextval() repeats no value.
  A setval() that moves a sequence back also finishes while other sessions draw from it.
Got: the statement waits for 15 s, and fails with 57P03.
Cause: SequenceState::SetValue() ignored interrupts, because a late assignment could repeat values.
"""

import concurrent.futures
import threading
import time

import support
from commit_support import open_transaction, run_query_string
from record_support import LinkProxy, start_proxied_cluster

VALUE = 0x123456789a
SETVAL = f"SELECT setval('ids', {VALUE})"
ENCODED_VALUE = bytes(2 * VALUE >> shift & 127 | (shift < 35) << 7 for shift in range(0, 42, 7))


class SetvalProxy(LinkProxy):
    """Holds the flows of coordinator-0 once `allowed_count` of its messages have contained VALUE."""

    allowed_count = -1

    async def forward_bytes(self, reader, flow, data):
        read = reader.read

        async def read_and_count(size):
            chunk = await read(size)
            if flow.sender == "coordinator-0" and ENCODED_VALUE in chunk:
                self.allowed_count -= 1
                if self.allowed_count == -1:
                    self.hold_flows(sender="coordinator-0")
            return chunk

        reader.read = read_and_count
        await super().forward_bytes(reader, flow, data)


def draw_values(connection):
    return [support.fetch_value(connection, "SELECT nextval('ids')") - VALUE for _ in range(3)]


def check_canceled_setval(cluster, proxy, allowed_count):
    healthy = support.connect(cluster.urls[1])
    isolated = open_transaction(cluster.urls[0], "SELECT 1")
    isolated.execute("SET statement_timeout = 200")
    proxy.allowed_count = allowed_count
    response = run_query_string(isolated, SETVAL)
    healthy.execute(SETVAL)
    values = draw_values(healthy)
    proxy.release_flows(sender="coordinator-0")
    isolated.execute("ROLLBACK")
    values += draw_values(isolated) + draw_values(healthy)
    if response.sqlstate == "57014" and values == list(range(1, 10)):
        return []
    return [f"after {allowed_count} messages: {response.sqlstate}, and then the offsets {values}"]


def check_read_after_canceled_setval(cluster, proxy):
    """Delays the assignment that follows the reservation, and only reads the sequence meanwhile."""
    healthy = support.connect(cluster.urls[1])
    healthy.execute("SELECT setval('ids', 5)")
    isolated = open_transaction(cluster.urls[0], "SELECT 1")
    isolated.execute("SET statement_timeout = 200")
    proxy.allowed_count = 1
    sqlstate = run_query_string(isolated, SETVAL).sqlstate
    last_value = support.fetch_value(healthy, "SELECT last_value FROM ids")
    proxy.release_flows(sender="coordinator-0")
    isolated.execute("ROLLBACK")
    next_value = support.fetch_value(isolated, "SELECT nextval('ids')")
    if (sqlstate, last_value, next_value) == ("57014", 5, 6):
        return []
    return [f"after {sqlstate}, last_value was {last_value}, and then nextval() returned {next_value}"]


def check_contended_setval(cluster):
    is_finished = threading.Event()

    def draw_until_finished(url):
        connection = support.connect(url)
        while not is_finished.is_set():
            draw_values(connection)

    futures = [concurrent.futures.ThreadPoolExecutor().submit(draw_until_finished, url)
               for url in cluster.urls * 3]
    connection = support.connect(cluster.urls[0], options="-c statement_timeout=10000")
    time.sleep(0.3)
    for value in range(VALUE - 10**6, VALUE - 10**8, -10**6):
        connection.execute(f"SELECT setval('ids', {value})")
        assert value < support.fetch_value(connection, "SELECT nextval('ids')") < value + 10**6
    is_finished.set()
    for future in futures:
        future.result()


def reproduce(is_control):
    with start_proxied_cluster(SetvalProxy, group_count=1, coordinator_count=3,
                               event_loop_count=1) as (cluster, proxy):
        support.connect(cluster.urls[1]).execute(f"CREATE SEQUENCE ids START {VALUE + 1000}")
        violations = []
        for allowed_count in () if is_control else (0, 1):
            violations = violations or check_canceled_setval(cluster, proxy, allowed_count)
        if not is_control:
            violations = violations or check_read_after_canceled_setval(cluster, proxy)
        if not violations:
            check_contended_setval(cluster)
        return violations


support.run_reproduction(reproduce)
