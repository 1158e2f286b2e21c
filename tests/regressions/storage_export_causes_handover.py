"""A read-only export that fills the data primary's network link makes it hand over as a slow host, which aborts the group's open transactions. Needs root.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: L14, O10
Expected: a heavy statement causes no election. All hosts have the same links (100 Mbit/s, with a queue of 20 ms).
Got: with four clients that read a table for 20 s, two handovers ("its round trips are much slower"), and 40001 in an unrelated transaction.
Cause: src/replication/primary_placement.cc:179-181 takes only CPU time and logged bytes for the primary's own load, not the bytes that it sends. Results,
backups and checkpoints queue on its link, and line 189 takes that delay for a slow network.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import storage_support
import support


def run_export(url):
    deadline = time.monotonic() + 20
    with support.connect(url) as connection:
        while time.monotonic() < deadline:
            connection.execute("SELECT * FROM documents")


def reproduce(is_control):
    with storage_support.start_cluster_on_hosts("100mbit") as cluster:
        url = cluster.urls[0]
        connection, bystander = support.connect(url), support.connect(url, autocommit=False)
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO documents SELECT generate_series(1, 5000), repeat('x', 1000)")
        time.sleep(8)
        bystander.execute("INSERT INTO documents VALUES (0, '')")
        if is_control:
            time.sleep(20)
        else:
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(run_export, [url] * 4))
        violations = [line for name in storage_support.DATA_MEMBERS for line in storage_support.find_log_lines(cluster, name, "hands over")]
        try:
            bystander.commit()
        except psycopg.Error as error:
            violations.append(f"an unrelated transaction failed with {error.sqlstate}: {error}")
        return violations


support.run_reproduction(reproduce)
