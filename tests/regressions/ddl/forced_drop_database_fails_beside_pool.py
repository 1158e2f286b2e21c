"""DROP DATABASE WITH (FORCE) gives 55006 after 5 s if a connection pool replaces the sessions that it terminates.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: F12, Q1
Expected: the database is dropped at once, as in PostgreSQL 15, where new logins wait for the statement and then get 3D000.
Got: each attempt terminates the pool's sessions about 50 times, and then fails with 55006.
Cause: src/coordinator/session/statement/database_statements.cc:13-24. Nothing stops logins, and WaitForSessions() needs an empty list
    100 ms after its last terminations. Its own comment says that a missed session is harmless, so FORCE need not wait for new ones.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib
import threading
import time

import psycopg

import support
from ddl_support import executor, try_execute


def keep_connection(url, reconnects, stop_event):
    """Queries `url` every 10 ms for at most 60 s. If `reconnects` is set, replaces a lost connection."""
    deadline = time.monotonic() + 60
    while not stop_event.is_set() and time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), support.connect(url) as connection:
            while not stop_event.wait(0.01) and time.monotonic() < deadline:
                connection.execute("SELECT 1")
        if not reconnects:
            return
        time.sleep(0.005)


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        administrator = support.connect(cluster.urls[0])
        # A drop succeeds if no login ends within one of its intervals, which can happen on an overloaded machine.
        for name in ["staging_1", "staging_2", "staging_3", "staging_4"]:
            administrator.execute(f"CREATE DATABASE {name}")
            stop_event = threading.Event()
            for index in range(12):
                url = cluster.urls[index % 2].rsplit("/", 1)[0] + f"/{name}?sslmode=disable"
                executor.submit(keep_connection, url, not is_control, stop_event)
            time.sleep(2)
            state = try_execute(administrator, f"DROP DATABASE {name} WITH (FORCE)")
            stop_event.set()
            if state is not None:
                return [f"DROP DATABASE {name} WITH (FORCE) gave {state}"]
        return []


support.run_reproduction(reproduce)
