"""A resize beside large commits, with a fault at each of its steps.

The last group leaves if it has buckets, and joins otherwise. Its nodes keep running, because the
command is killed before it can remove them from the configuration.
"""

import contextlib
import re
import subprocess
import time

from history import get_time

ROW_COUNT = 60_000
SLOW_ROWS_PER_SECOND = 200
FAST_ROWS_PER_SECOND = 250_000
DRAIN_MS = 1000
# A source that fails later in the drain has reported that it is ready, so the switch takes place.
DRAIN_FAULT_DELAY = 0.3
STEP_TIMEOUT = 120


def create_table(testbed):
    with testbed.connect(testbed.coordinators[0]) as connection:
        connection.execute("CREATE TABLE resize_items (id int PRIMARY KEY, value bigint);"
                           "CREATE INDEX ON resize_items (value)")
        connection.execute(
            f"INSERT INTO resize_items SELECT n, n FROM generate_series(1, {ROW_COUNT}) n")


def set_rate(testbed, group_count, rows_per_second):
    """Starts or continues the resize. Something must keep it from ending during this call."""
    command = [testbed.binary, "cluster", "resize", "--dir", testbed.directory, "--groups",
               group_count, "--max-rows-per-second", rows_per_second, "--drain-ms", DRAIN_MS]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        first_line = process.stdout.readline()
        process.kill()
    assert first_line, "the resize did not start"


def wait_for_progress(testbed, pattern):
    deadline = get_time() + STEP_TIMEOUT
    while not (match := re.search(pattern, progress := testbed.run("resize").strip())):
        assert get_time() < deadline, f"the progress is {progress!r}; expected {pattern!r}"
        time.sleep(0.02)
    return match


@contextlib.contextmanager
def open_transaction(injection, mode=""):
    with injection.testbed.connect(injection.testbed.coordinators[0]) as connection:
        with connection.transaction():
            connection.execute(f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ {mode}")
            (transaction_id,) = connection.execute("SELECT pg_current_xact_id()::text").fetchone()
            injection.fault.abandoned_ids.append(int(transaction_id))
            yield connection


def update_all_items(connection):
    """The new index entries are spilled, so the switch waits for the transaction."""
    connection.execute("UPDATE resize_items SET value = value + 1")


def sum_items(connection):
    return connection.execute("SELECT count(*), sum(value) FROM resize_items").fetchone()


def resize(injection, action, select_nodes):
    testbed = injection.testbed
    injection.fault.groups = list(testbed.groups)  # The switch aborts the writers of every group.

    def inject_fault():
        injection.nodes = select_nodes(testbed)
        injection.fault.nodes.clear()
        injection.add_affected(injection.nodes)
        action(injection)
        testbed.wait_until_recovered()

    old_count = int(wait_for_progress(testbed, r"are on (\d+) groups")[1])
    is_removal = old_count == len(testbed.groups)
    new_count = old_count - 1 if is_removal else old_count + 1
    with open_transaction(injection, "READ ONLY") as report:
        old_totals = sum_items(report)
        set_rate(testbed, new_count, SLOW_ROWS_PER_SECOND)
        wait_for_progress(testbed, "copied [1-9]")
        with open_transaction(injection) as writer:
            update_all_items(writer)
        inject_fault()

        with open_transaction(injection) as writer:
            update_all_items(writer)
            set_rate(testbed, new_count, FAST_ROWS_PER_SECOND)
            wait_for_progress(testbed, r"rows(; group \d waits for the end of a large \w+)+"
                                       r"(; and \d more)?$")
        wait_for_progress(testbed, r"about \d+ rows$|switched")
        time.sleep(DRAIN_FAULT_DELAY)
        inject_fault()

        wait_for_progress(testbed, "waits for the transactions that began before the switch")
        if is_removal:  # A group that leaves has no purge that could be interrupted.
            inject_fault()
        set_rate(testbed, new_count, SLOW_ROWS_PER_SECOND)
        injection.expect(sum_items(report) == old_totals, "the report of the old map has changed")
    if not is_removal:
        wait_for_progress(testbed, "purged [1-9]")
        inject_fault()
        set_rate(testbed, new_count, FAST_ROWS_PER_SECOND)
    wait_for_progress(testbed, f"are on {new_count} groups")
    with open_transaction(injection, "READ ONLY") as connection:
        totals, expected = sum_items(connection), (ROW_COUNT, old_totals[1] + 2 * ROW_COUNT)
    injection.expect(totals == expected, f"resize_items has {totals}; expected {expected}")
