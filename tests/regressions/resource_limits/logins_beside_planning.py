"""Logins must not wait for long behind sessions that plan large joins, and a burst of TLS logins must not block other sessions.

Severity: hang
Trigger: plain use
Promise: L14, L16
Expected: a login takes less than 5 s beside 200 planning sessions, and most take less than 1 s.
  During 400 TLS logins, the event loop's thread uses less than half of the coordinator's CPU time.
"""

import collections
import concurrent.futures
import statistics
import threading
import time
from pathlib import Path

import stress_support
import support


def get_cpu_ticks_by_thread(pid):
    ticks = collections.Counter()
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        name, _, fields = path.read_text().rpartition(")")
        ticks[name.partition("(")[2]] += sum(map(int, fields.split()[11:13]))
    return ticks


def check_login_burst(cluster, login_count):
    pid = cluster.get_nodes(role="coordinator")[0]["pid"]
    with concurrent.futures.ThreadPoolExecutor(50) as executor:
        list(executor.map(lambda _: support.connect(cluster.urls[0], sslmode="require", connect_timeout=30).close(), range(login_count)))
    ticks = get_cpu_ticks_by_thread(pid)
    return [] if 0 < 2 * ticks["loop-0"] < ticks.total() else [f"CPU ticks after {login_count} TLS logins: {ticks}"]


def check_login_beside_planning(cluster, session_count):
    url = cluster.urls[0]
    support.connect(url).execute("CREATE TABLE items (id int PRIMARY KEY, parent_id int)")
    joins = " ".join(f"JOIN items t{index + 1} ON t{index + 1}.id = t{index}.parent_id" for index in range(200))
    stop_event = threading.Event()
    errors = []

    def plan_joins(connection):
        while not stop_event.is_set():
            if error := stress_support.try_execute(connection, f"EXPLAIN SELECT 1 AS c{time.monotonic_ns()} FROM items t0 {joins}"):
                return errors.append(error)
    for connection in [support.connect(url) for _ in range(session_count)]:
        threading.Thread(target=plan_joins, args=[connection], daemon=True).start()
    durations_s = []
    for _ in range(10):
        start_time = time.monotonic()
        support.connect(url, connect_timeout=60).close()
        durations_s.append(time.monotonic() - start_time)
        if durations_s[-1] > 5:
            break
        time.sleep(0.3)
    stop_event.set()
    assert not errors, errors[0]
    median_s = statistics.median(durations_s)
    summary = f"the slowest login beside {session_count} planning sessions took {max(durations_s):.1f} s, and the median {median_s:.1f} s"
    print(summary)
    return [summary] if max(durations_s) > 5 or median_s > 1 else []


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        return check_login_burst(cluster, 400) + check_login_beside_planning(cluster, 1 if is_control else 200)


support.run_reproduction(reproduce)
