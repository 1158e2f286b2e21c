"""After ROLLBACK TO, a suspended FETCH of a cursor with LIMIT and FOR UPDATE returns a row that is not locked.

Severity: promise (minor: PostgreSQL 15 also loses this lock; 7fa759d returns the deleted row and no replacement)
Trigger: plain use of the extended protocol. The FETCH replaces a deleted row, after a savepoint that follows its Bind.
Promise: docs/clients.md, Statements and cursors: if ROLLBACK TO undoes the locks of unreturned rows, the next fetch fails with 55000
Expected: 55000, or a lock on job 4.
Got: job 4, which another session can lock.
Cause: PortalRows::ExtractRows() (src/coordinator/session/state/portal_rows.cc) copies the cursor's first_safe_serial_number_
  since e7e18723, although the extraction itself has locked the replacement row.
Repeats: 3 of 3 runs; control, with RELEASE, 0 of 1; 7fa759d 0 of 1.
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages


def check_server(url, is_control):
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 6)")
    client.run_query("BEGIN; DECLARE pending CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE; DELETE FROM jobs WHERE id = 1")
    exchange_messages(client, encode_parse("FETCH ALL pending") + encode_bind(portal_name="jobs"))
    client.run_query("SAVEPOINT job")
    exchange_messages(client, encode_execute("jobs", 1))
    client.run_query("RELEASE job" if is_control else "ROLLBACK TO job")
    results = exchange_messages(client, encode_execute("jobs"))
    unlocked_rows = support.connect(url).execute("SELECT id FROM jobs FOR UPDATE SKIP LOCKED").fetchall()
    return [f"job {job_id} was returned without a lock" for job_id, in unlocked_rows if job_id in results]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
