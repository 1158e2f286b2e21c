"""A server-side retry feeds the data of an already committed COPY to the next COPY of the same query, and discards that one's own data.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G19, G16, C12
Expected: debits has (1, 10) and credits has (2, 20); or the second transaction fails with 40001, as in PostgreSQL.
Got: Every statement succeeds, and credits has (1, 10). The client sends its COPY data without waiting for CopyInResponse.
Cause: src/coordinator/session/protocol/session.cc:170 sets the checkpoint of a later transaction at the start of the Query message,
    before the CopyData that an earlier statement consumed. The rewind skips that statement, but not its input.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import clients_support
import support

SCRIPT = """BEGIN; COPY debits FROM STDIN; COMMIT;
            BEGIN; UPDATE imports SET file_count = file_count + 1 WHERE source = 'bank'; COPY credits FROM STDIN; COMMIT"""


def encode_copy_data(data):
    return clients_support.encode_message(b"d", data) + clients_support.encode_message(b"c")


def reproduce(is_control):
    with support.start_cluster() as cluster:
        competitor = support.connect(cluster.urls[1])
        competitor.execute("CREATE TABLE debits (id int, amount int); CREATE TABLE credits (id int, amount int)")
        competitor.execute("CREATE TABLE imports (source text, file_count int); INSERT INTO imports VALUES ('bank', 0)")
        competitor.execute("BEGIN; UPDATE imports SET file_count = file_count + 1")
        client = clients_support.WireConnection(cluster.urls[0])
        client.send_bytes(clients_support.encode_query(SCRIPT) + encode_copy_data(b"1\t10\n") + encode_copy_data(b"2\t20\n"))
        time.sleep(2)
        competitor.execute("ROLLBACK" if is_control else "COMMIT")  # Only a commit causes a conflict and a retry.
        expected = [] if clients_support.list_sqlstates(client.read_until()) else [(2, 20)]
        credits = competitor.execute("SELECT * FROM credits").fetchall()
        return [] if credits == expected else [f"credits has {credits}, expected {expected}"]


support.run_reproduction(reproduce)
