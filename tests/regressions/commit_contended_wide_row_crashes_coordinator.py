"""A contended UPDATE ... RETURNING of a row over 512 KiB aborts the coordinator process.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: G16, L14
Expected: the statement succeeds or fails with 40001, and other sessions continue.
Got: the coordinator aborts on CHECK(has_checkpoint_), and all its sessions end.
Cause: src/coordinator/session/query/wide_rows.h:28 flushes, which removes the checkpoint, without MakeInteractive().
  The snapshot's confirmation then fails, and protocol/session.cc:236 rewinds to the missing checkpoint.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import is_connection_alive, open_transaction, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection, other_session = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, revision int, body text)")
        connection.execute(f"INSERT INTO documents VALUES (1, 0, repeat('x', {400000 if is_control else 600000}))")
        holder = open_transaction(cluster.urls[1], "UPDATE documents SET revision = revision + 1")
        future = start_query_string(connection, "UPDATE documents SET revision = revision + 1 RETURNING body")
        holder.execute("COMMIT")
        print(future.result(40).sqlstate)
        return [] if is_connection_alive(other_session) else ["an unrelated session lost its coordinator"]


support.run_reproduction(reproduce)
