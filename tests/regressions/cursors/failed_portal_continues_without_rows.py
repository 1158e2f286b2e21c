"""After a failed Execute and ROLLBACK TO, a portal continues and completes, without the rows of the failed Execute or without any row.

Severity: wrong
Trigger: plain use
Promise: Q1, C8, C10
Expected: the next Execute fails with 55000, as in PostgreSQL 15, or the successful Executes together return all rows.
Got: after a lock timeout, the portal of an UPDATE ... RETURNING or a SELECT ... FOR UPDATE completes with an empty command tag and no row,
and nothing is updated. After a cancel, a report's portal resumes behind the rows that a driver has discarded along with the error.
Cause: StartPortal() (src/coordinator/session/statement/statement_runner.cc:113) sets is_started before the waits that can fail, and
RunPortal() takes null `rows` for a finished result. An error of DrainOutput() or Yield() in RunPortal() does not fail PortalRows, and
PortalRows::RollBackTo() (state/portal_rows.cc:88) ignores a portal that takes no locks.
Repeats: 3 of 3 runs; control, without the table lock and the cancel, 0 of 1.
"""

import time

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse, encode_query, list_sqlstates

ROW_COUNT = 2000


def open_portal(url, query):
    worker = WireConnection(url)
    worker.run_query("BEGIN; SET LOCAL lock_timeout = 100")
    worker.send_bytes(encode_parse(query) + encode_bind(portal_name="batch") + SYNC)
    worker.read_until()
    worker.run_query("SAVEPOINT attempt")
    return worker


def check_second_execute(worker, query, first_messages):
    worker.run_query("ROLLBACK TO attempt")
    worker.send_bytes(encode_execute("batch") + SYNC)
    messages = worker.read_until() + ([] if list_sqlstates(first_messages) else first_messages)
    worker.run_query("ROLLBACK")
    row_count = sum(message_type == b"D" for message_type, _ in messages)
    if list_sqlstates(messages) == ["55000"] if list_sqlstates(first_messages) else row_count == ROW_COUNT:
        return []
    return [f"{query}: after {list_sqlstates(first_messages)}, got {list_sqlstates(messages)} and {row_count} of {ROW_COUNT} rows"]


def check_lock_timeout(url, query, is_control, starts_at_bind=False):
    holder = support.connect(url)
    worker = open_portal(url, query) if starts_at_bind else None  # Its Bind would wait for the table lock, as in PostgreSQL.
    holder.execute("BEGIN" if is_control else "BEGIN; LOCK TABLE accounts")
    worker = worker or open_portal(url, query)
    worker.send_bytes(encode_execute("batch") + SYNC)
    messages = worker.read_until()
    holder.execute("ROLLBACK")
    return check_second_execute(worker, query, messages)


def check_cancel(url, fetch_messages, is_control):
    query = "SELECT repeat('x', 20000) || id FROM accounts"  # The result exceeds the socket buffers.
    worker = open_portal(url, query)
    worker.send_bytes(fetch_messages)
    messages = worker.read_until(b"D")
    if not is_control:
        time.sleep(1)  # The coordinator fills the socket buffers.
        worker.login.cancel()
    return check_second_execute(worker, query, messages + worker.read_until())


def check_server(url, is_control):
    support.connect(url).execute(f"CREATE TABLE accounts AS SELECT generate_series(1, {ROW_COUNT}) AS id, 0 AS balance")
    return (check_lock_timeout(url, "SELECT id FROM accounts FOR UPDATE", is_control, starts_at_bind=True)
            + check_lock_timeout(url, f"SELECT id FROM accounts LIMIT {ROW_COUNT} FOR UPDATE", is_control)
            + check_lock_timeout(url, "UPDATE accounts SET balance = 1 RETURNING id", is_control)
            + check_cancel(url, encode_execute("batch") + SYNC, is_control)
            + check_cancel(url, encode_query("FETCH ALL batch"), is_control))


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
