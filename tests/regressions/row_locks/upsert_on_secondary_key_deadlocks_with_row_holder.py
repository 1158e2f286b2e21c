"""An upsert that waits for a row deadlocks with its holder, if that then deletes it or rewrites its arbiter's entry.

Severity: needless failure
Trigger: plain use
Promise: Q1
Expected: both transactions commit, as in PostgreSQL and in the control, whose arbiter is the primary key.
Got: one fails with 40P01.
Cause: an upsert locks the entry of a secondary unique index before the row, and other statements lock the row first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import support

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        holder, waiter = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        holder.execute("CREATE TABLE jobs (id int PRIMARY KEY, name text UNIQUE, state int); INSERT INTO jobs VALUES (1, 'a', 0)")
        holder.execute(f"{BEGIN}; SELECT FROM jobs WHERE id = 1 FOR UPDATE")
        upsert = f"INSERT INTO jobs VALUES (1, 'a', 0) ON CONFLICT ({'id' if is_control else 'name'}) DO UPDATE SET state = 1"
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(waiter.execute, f"{BEGIN}; {upsert}")
            time.sleep(0.3)
            try:
                holder.execute("DELETE FROM jobs WHERE id = 1; COMMIT")
                result.result()
            except psycopg.errors.DeadlockDetected as error:
                return [str(error)]
        return []


support.run_reproduction(reproduce)
