"""After a COPY FROM in the extended protocol fails on a table lock, the client gets a second ReadyForQuery, and takes it for the end of its next query.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: C1, C12
Expected: As in PostgreSQL, the error replaces CopyInResponse, or the COPY ends with one ReadyForQuery. Each later query gets its own result.
Got: CopyInResponse, 55P03 and two ReadyForQuery messages. Each later query then gets the result of the previous one.
Cause: src/coordinator/session/copy/copy_statement.cc:184-189 sends CopyInResponse before the wait for table locks
    (src/sql/executor/execution.cc:66). If that fails, the Sync after Execute, which copy-in mode must ignore, is still unread, and is answered.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import clients_support
import support


def reproduce(is_control):
    with support.start_cluster() as cluster:
        lock_holder = support.connect(cluster.urls[1])
        lock_holder.execute("CREATE TABLE payments (id int)")
        client = clients_support.WireConnection(cluster.urls[0])
        client.run_query("BEGIN; SET LOCAL lock_timeout = '500ms'; SELECT count(*) FROM payments")
        if not is_control:
            lock_holder.execute("BEGIN; LOCK TABLE payments IN SHARE MODE")
        # The messages of libpq's PQexecParams(), PQputCopyData() and PQputCopyEnd().
        client.send_bytes(clients_support.encode_statement("COPY payments FROM STDIN") + clients_support.SYNC)
        while (message_type := client.read_message()[0]) not in (b"G", b"E"):
            pass
        if message_type == b"G":
            client.send_bytes(clients_support.encode_message(b"d", b"invalid\n") + clients_support.encode_message(b"c") + clients_support.SYNC)
        client.read_until()
        client.run_query("ROLLBACK")
        command_tag = dict(client.run_query("SELECT 1")).get(b"C")
        return [] if command_tag == b"SELECT 1\0" else [f"SELECT 1 got the command tag {command_tag}"]


support.run_reproduction(reproduce)
