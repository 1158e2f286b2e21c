"""A setval() just after a backup's snapshot leaves the restored sequence behind the restored rows.

Severity: promise
Trigger: plain use
Promise: O18 ("its sequences are ahead of its rows")
Expected: nextval() in the restored cluster is above every restored ID.
Got: both commands exit with 0, and the next INSERT fails with 23505. pg_dump has the same race.
Cause: src/sql/dump/schema_dump.cc:209 reads the current counters, after the snapshot, and setval()
moves a counter back without a change of the catalog.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import select
import socket
import threading
import urllib.parse

import operator_support
import support

RESET_STATEMENTS = ["DELETE FROM batch", "SELECT setval('batch_id_seq', 1, false)",
                    "SELECT setval('codes', -5)", "SELECT setval('codes', -1, false)"]


def forward_connection(listener, url, statements):
    """Runs `statements` on `url` just before it forwards the backup's query of the schema."""
    address = urllib.parse.urlsplit(url)
    with (listener.accept()[0] as client,
          socket.create_connection((address.hostname, address.port)) as server):
        while True:
            sender = select.select([client, server], [], [])[0][0]
            data = sender.recv(65536)
            if not data:
                return
            if sender is client and b"snapshard_backup_steps" in data:
                operator_support.run_statements(url, statements)
            (server if sender is client else client).sendall(data)


def reproduce(is_control):
    proxy_port = support.arguments.port + 100
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target,
          socket.create_server(("127.0.0.1", proxy_port)) as listener):
        url = source.urls[0]
        operator_support.run_statements(url, [
            "CREATE SEQUENCE codes INCREMENT -1",
            "CREATE TABLE batch (id serial PRIMARY KEY, amount int, "
            "code text UNIQUE DEFAULT 'B' || nextval('codes'))",
            "INSERT INTO batch (amount) SELECT generate_series(1, 10)"])
        threading.Thread(target=forward_connection, daemon=True,
                         args=(listener, url, [] if is_control else RESET_STATEMENTS)).start()
        proxy_url = f"{url.split('@')[0]}@127.0.0.1:{proxy_port}/snapshard?sslmode=disable"
        backup_directory = source.directory.parent / "backup"
        operator_support.run_program(
            source.binary, "backup", "--url", proxy_url, "--jobs", 1, backup_directory)
        operator_support.run_backup_tool("restore", target, backup_directory).check_returncode()
        error = operator_support.fetch_outcome(target.urls[0], "INSERT INTO batch DEFAULT VALUES")
        return [f"an INSERT after the restore failed with {error}"] if error else []


support.run_reproduction(reproduce)
