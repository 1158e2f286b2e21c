"""One crash and restart of a data primary aborts a long read-only report with 40001.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: G7, B4
Expected: the report survives the failure of one node and returns its total.
Got: 40001 "lost the connection to the primary of group 0", 30 to 40 s after the restart.
Cause: the group returns its primary to the restarted member 0 by itself (src/replication/primary_placement.cc).
src/coordinator/transaction/fragment_stream.cc:245 counts that planned handover as a second lost primary, and an aggregate has sent
no row that would reset the count (line 215), so primary_losses.h:18 stops the resending.
Repeats: 4 of 5 runs (2 of 2 since the report was lengthened); control 0 of 2.
"""

import concurrent.futures
import signal
import time

import psycopg

import history_support
import support

ACCOUNT_COUNT, RATE_COUNT, REPORT_DURATION_S = 200_000, 10_000, 70
REPORT_QUERY = ("SELECT sum(balance) FROM accounts, rates "
                "WHERE accounts.id <= {} AND length(md5((accounts.id + rates.id)::text)) = 32")


def measure_accounts_per_s(connection, account_count=200):
    start_time = time.monotonic()
    connection.execute(REPORT_QUERY.format(account_count))
    return account_count / (time.monotonic() - start_time)


def reproduce(is_control):
    # Members on loopback addresses do not return the primary to member 0.
    with history_support.start_multi_host_cluster(group_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute("CREATE TABLE rates (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION")
        connection.execute(f"INSERT INTO accounts SELECT id, 1 FROM generate_series(1, {ACCOUNT_COUNT}) AS id")
        connection.execute(f"INSERT INTO rates SELECT generate_series(1, {RATE_COUNT})")
        accounts_per_s = max(measure_accounts_per_s(connection) for _ in range(10))
        account_count = min(ACCOUNT_COUNT, int(accounts_per_s * REPORT_DURATION_S))

        connection.execute("BEGIN READ ONLY")
        start_time = time.monotonic()
        report = concurrent.futures.ThreadPoolExecutor().submit(support.fetch_value, connection, REPORT_QUERY.format(account_count))
        time.sleep(1)
        if not is_control:
            primary = cluster.get_nodes(group=0, state="primary")[0]
            cluster.send_signal(primary, signal.SIGKILL)
            time.sleep(1)
            cluster.run_on_host(cluster.get_host(primary["name"]), "start", primary["name"])
        try:
            total, expected_total = report.result(timeout=300), account_count * RATE_COUNT
        except psycopg.Error as error:
            return [f"the report failed after {time.monotonic() - start_time:.0f} s with {error.sqlstate}: {error}"]
        if not is_control and time.monotonic() - start_time < 45:
            raise RuntimeError(f"the report of {account_count} accounts ended within 45 s, before the primary could return")
        return [] if total == expected_total else [f"the total is {total}, expected {expected_total}"]


support.run_reproduction(reproduce)
