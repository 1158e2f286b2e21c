"""A coordinator that runs only briefly between pauses keeps its session and a hot row's lock, so the other coordinator cannot write that row.

Severity: hang
Trigger: ordinary fault
Promise: P5
Expected: the other coordinator's writes resume within 10 s, as after one continuous pause (the control), and the slow coordinator fails /ready.
Got: no commit for as long as the fault lasts, and /ready answers 200.
Cause: a session expired only after 2 s of silence. Each transaction of the slow coordinator holds the row for several pauses, and its others are next in the queue.
"""

import contextlib
import itertools
import signal
import threading
import time
import urllib.error
import urllib.request

import psycopg

import support

MAX_OUTAGE_S = 10
PAUSE_S = 1.2
RUN_S = 0.005
SLOW_CLIENT_COUNT = 32


def run_transactions(url, commit_times):
    with support.connect(url) as connection:
        while not connection.closed:
            with contextlib.suppress(psycopg.Error):
                with connection.transaction():
                    connection.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
                    connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
                    time.sleep(2 * RUN_S)
                commit_times.append(time.monotonic())


def fetch_ready_status(node):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{node['metrics_address']}/ready", timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code


def poll_ready_status(node, statuses):
    with contextlib.suppress(OSError):
        while True:
            statuses.add(fetch_ready_status(node))
            time.sleep(0.2)


def reproduce(is_control):
    with support.start_cluster(group_count=1, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); INSERT INTO accounts VALUES (1, 0)")
        slow_node = cluster.get_nodes(name="coordinator-1")[0]
        commit_times, statuses = [], set()
        for url, times in [(cluster.urls[0], commit_times)] + [(cluster.urls[1], [])] * SLOW_CLIENT_COUNT:
            threading.Thread(target=run_transactions, args=(url, times), daemon=True).start()
        assert support.wait_until(lambda: len(commit_times) >= 3), "no transaction has committed before the fault"
        threading.Thread(target=poll_ready_status, args=(slow_node, statuses), daemon=True).start()
        fault_time = time.monotonic()
        while time.monotonic() < fault_time + MAX_OUTAGE_S + 5 and not (commit_times[-1] > fault_time + 5 and (is_control or 503 in statuses)):
            cluster.send_signal(slow_node, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            if not is_control:
                cluster.send_signal(slow_node, signal.SIGCONT)
                time.sleep(RUN_S)
        outage_s = max(end - start for start, end in itertools.pairwise([*commit_times, time.monotonic()]))
        print(f"outage_s={outage_s:.1f} statuses={statuses}")
        violations = [f"the healthy coordinator committed nothing for {outage_s:.0f} s"] if outage_s > MAX_OUTAGE_S else []
        return violations + ([] if is_control or 503 in statuses else ["/ready of the slow coordinator has answered only 200"])


support.run_reproduction(reproduce)
