"""An UPDATE of a whole table fails with 40001 after 20 s while workers claim newly inserted rows with SKIP LOCKED.

Severity: promise (starvation)
Trigger: plain use
Promise: G21
Expected: the UPDATE finishes, as it does if the workers use a plain FOR UPDATE (the control).
Got: 40001 after 20 s.
Cause: RequestAccess::RespectsNewRowReservations() (src/datanode/request_access.cc) exempts SKIP LOCKED and NOWAIT from a retry's
  reservation of new rows. In each attempt, a worker changes a new row between the snapshot and the scan.
Repeats: 4 of 4 runs; control 0 of 1.
"""

import itertools
import threading
import time

import support
from commit_support import run_query_string

ROW_COUNT = 200_000
WORKER_COUNT = 16


def run_worker(connection, job_ids, policy, stop_event):
    while not stop_event.is_set():
        job_id = next(job_ids)
        run_query_string(connection, f"INSERT INTO jobs VALUES ({job_id}, 0, 0)")
        time.sleep(0.03)
        response = run_query_string(connection, f"BEGIN; SELECT id FROM jobs WHERE id = {job_id} FOR UPDATE {policy}")
        if any(response.row_sets):
            run_query_string(connection, f"UPDATE jobs SET state = 1 WHERE id = {job_id}")
        run_query_string(connection, "COMMIT")


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int, priority int)")
        connection.execute(f"INSERT INTO jobs SELECT id, 0, 0 FROM generate_series(1, {ROW_COUNT}) id")
        stop_event = threading.Event()
        worker_arguments = (itertools.count(ROW_COUNT + 1), "" if is_control else "SKIP LOCKED", stop_event)
        for _ in range(WORKER_COUNT):
            threading.Thread(target=run_worker, args=(support.connect(cluster.urls[1]), *worker_arguments), daemon=True).start()
        time.sleep(1)
        start_time = time.monotonic()
        response = run_query_string(connection, "UPDATE jobs SET priority = priority + 1")
        stop_event.set()
        return [f"the UPDATE failed with {response.sqlstate} after {time.monotonic() - start_time:.1f} s"] if response.sqlstate else []


support.run_reproduction(reproduce)
