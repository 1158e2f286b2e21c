"""An autocommit write whose client timed out on a paused coordinator is absent for 35 s, and commits when the coordinator resumes.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: P5
Expected: The unknown outcome settles within 30 s: a payment that is absent 35 s after the timeout stays absent.
Got: The 10 payments whose clients left their sockets open commit 37 s after they were sent. The 10 whose clients closed them do not.
    docs/guarantees.md lists this as an exception; the brief has none.
Cause: src/coordinator/session/protocol/session.cc:67-90 runs input of any age. The expiry of the coordinator's manager session closes
    only the connections that hold advisory locks, so a request that waited in a socket runs under the next manager session.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal
import time

import support


def reproduce(is_control):
    with support.start_cluster() as cluster:
        observer = support.connect(cluster.urls[1])
        observer.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        clients = [support.connect(cluster.urls[0]) for _ in range(20)]
        coordinator = cluster.get_nodes(name="coordinator-0")[0]
        if not is_control:
            cluster.send_signal(coordinator, signal.SIGSTOP)
        for index, client in enumerate(clients):
            client.pgconn.send_query(b"INSERT INTO payments VALUES (%d)" % index)
        time.sleep(2)  # The clients' response timeout.
        for client in clients[:10]:
            client.close()
        time.sleep(35)
        settled_ids = observer.execute("SELECT id FROM payments").fetchall()
        cluster.send_signal(coordinator, signal.SIGCONT)
        time.sleep(8)
        final_ids = observer.execute("SELECT id FROM payments").fetchall()
        return [f"payment {row[0]} committed over 35 s after its client's timeout" for row in sorted(set(final_ids) - set(settled_ids))]


support.run_reproduction(reproduce)
