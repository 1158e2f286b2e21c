"""After remove-group and add-group, commits on the new group are acknowledged without waiting for their third copy.

Severity: promise
Trigger: plain use
Promise: G10; docs/guarantees.md, Copies of a commit: a client's acknowledgement waits second_standby_wait_ms for the slower standby
Expected: with second_standby_wait_ms = 1000, a commit is not acknowledged while one of its group's standbys is paused for 0.5 s.
Got: it is acknowledged after a few milliseconds, with two copies, by each coordinator that had used the removed group.
Cause: a GroupClient is never destroyed, and its CopyTracker (coordinator/transaction/copy_tracker.h) keeps the highest log indexes of the
removed group. The new group's log starts at 1, so HasCopies() is true until that log is as long as the old one, or the coordinator restarts.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import threading
import time

import support

STANDBY_WAIT_MS = 1000
PAUSE_S = 0.5
UPDATE_COUNT = 1500


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1, second_standby_wait_ms=STANDBY_WAIT_MS) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)")
        connection.execute("INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 20) AS id")
        for _ in range(UPDATE_COUNT):
            connection.execute("UPDATE accounts SET balance = balance + 1")
        if not is_control:
            cluster.run_command("remove-group")
        cluster.run_command("add-group")
        new_group = 2 if is_control else 1
        # A standby that the copy has excluded rejoins meanwhile.
        for _ in range(20):
            connection.execute("UPDATE accounts SET balance = balance + 1")
            time.sleep(0.1)

        standby = cluster.get_nodes(group=new_group, state="standby")[0]
        cluster.send_signal(standby, signal.SIGSTOP)
        time.sleep(0.05)
        resumption = threading.Timer(PAUSE_S, cluster.send_signal, (standby, signal.SIGCONT))
        start_time = time.monotonic()
        resumption.start()
        connection.execute("UPDATE accounts SET balance = balance + 1")
        duration_s = time.monotonic() - start_time
        resumption.join()
        print(f"the commit took {duration_s:.3f} s")
        return [f"the commit was acknowledged after {duration_s:.3f} s, while {standby['name']} was paused"] if duration_s < PAUSE_S else []


support.run_reproduction(reproduce)
