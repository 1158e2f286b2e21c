"""COPY with HEADER match of a file in WIN1252 sends an error message that is not valid UTF-8.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q12, C12
Expected: An ErrorResponse in UTF-8. PostgreSQL gives 22021 and shows the invalid byte in hexadecimal.
Got: 22P04 with the header's raw byte 0xe4 in the message.
Cause: src/pgwire/copy_reader.cc:282-284 formats the field without validating it. The reason of CopyFail is formatted in the same way
    (src/coordinator/session/copy/copy_statement.cc:105).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import clients_support
import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        client = clients_support.WireConnection(cluster.urls[0])
        client.run_query("CREATE TABLE payments (id int PRIMARY KEY, currency text)")
        client.send_bytes(clients_support.encode_query("COPY payments FROM STDIN (FORMAT csv, HEADER match)"))
        client.read_until(b"G")
        data = "id,w\u00e4hrung\n1,EUR\n".encode("utf-8" if is_control else "cp1252")
        client.send_bytes(clients_support.encode_message(b"d", data) + clients_support.encode_message(b"c"))
        error_body = dict(client.read_until())[b"E"]
        try:
            error_body.decode()
        except UnicodeDecodeError:
            return [f"the error is not valid UTF-8: {clients_support.decode_error_fields(error_body)}"]
        return []


support.run_reproduction(reproduce)
