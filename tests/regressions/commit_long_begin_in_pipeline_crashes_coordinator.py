"""A pipeline with a query and then a BEGIN that has a long comment makes a later write conflict abort the coordinator.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: G16, L14
Expected: the conflict gives 40001, and other sessions continue.
Got: the coordinator's process ends. Any role that can update a table can cause it.
Cause: src/coordinator/session/protocol/lookahead.cc:6 does not parse a text beyond kMaxTextSize, and line 59 takes it for
  an ordinary statement. The transaction stays whole after Sync has removed its checkpoint, and session.cc:236 rewinds.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import socket

import support
from commit_support import create_accounts, is_connection_alive


def encode_message(message_type, body):
    return message_type + (len(body) + 4).to_bytes(4, "big") + body


def encode_statement(text):
    return encode_message(b"P", b"\0" + text.encode() + bytes(3)) + encode_message(b"B", bytes(8)) + encode_message(b"E", bytes(5))


def run_pipeline(stream, *texts):
    stream.sendall(b"".join(map(encode_statement, texts)) + encode_message(b"S", b""))
    while (header := stream.recv(5, socket.MSG_WAITALL)) and header[:1] != b"Z":
        stream.recv(int.from_bytes(header[1:], "big") - 4, socket.MSG_WAITALL)
    stream.recv(1)


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection, other_session = support.connect(cluster.urls[0], sslmode="disable"), support.connect(cluster.urls[0])
        create_accounts(connection)
        stream = socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM)
        stream.setblocking(True)
        run_pipeline(stream, "SELECT 1", f"BEGIN /* {'x' * (100 if is_control else 34000)} */")
        other_session.execute("UPDATE accounts SET balance = balance + 1")
        run_pipeline(stream, "UPDATE accounts SET balance = balance + 1", "COMMIT")
        return [] if is_connection_alive(other_session) else ["an unrelated session lost its coordinator"]


support.run_reproduction(reproduce)
