"""psycopg cannot read the rows of a binary COPY TO, because the header has a CopyData message of its own.

Severity: needless failure
Trigger: plain use
Promise: docs/clients.md: COPY TO STDOUT takes the binary format, and psycopg observes the same as with PostgreSQL 15.
Expected: Copy.rows() returns the rows. PostgreSQL sends the header in the message of the first row, or in that of the trailer.
Got: struct.error in psycopg, for any table.
Cause: CopyWriter::WriteHeader() (src/pgwire/copy_writer.cc) ends its message. The protocol has one CopyData message for each row.
Control: the text format.
"""

import struct

import support

WIDE_ROW_SIZE = 4 << 20  # Another thread encodes such a row.


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(
            "CREATE TABLE accounts (id int PRIMARY KEY, name text); INSERT INTO accounts VALUES (1, 'a'), (2, 'b')")
        cases = [(f"TABLE accounts ORDER BY id LIMIT {row_count}", [(1, "a"), (2, "b")][:row_count]) for row_count in (1, 2)]
        cases.append((f"SELECT id, repeat(name, {WIDE_ROW_SIZE}) FROM accounts ORDER BY id", [(1, "a" * WIDE_ROW_SIZE), (2, "b" * WIDE_ROW_SIZE)]))
        cases.append(("SELECT id, 'a' FROM generate_series(1, 5000) AS id", [(account_id, "a") for account_id in range(1, 5001)]))
        for query, expected in cases:
            statement = f"COPY ({query}) TO STDOUT (FORMAT {'text' if is_control else 'binary'})"
            try:
                with support.connect(cluster.urls[0]).cursor().copy(statement) as copy:
                    copy.set_types(["int4", "text"])
                    actual = list(copy.rows())
            except struct.error as error:
                actual = repr(error)
            if actual != expected:
                violations.append(f"{statement}: got {str(actual):.200}, expected {str(expected):.200}")
        # The row reader of psycopg 3.1 does not accept a trailer in the first message, so this compares the messages.
        with support.connect(cluster.urls[0]).cursor().copy("COPY (TABLE accounts LIMIT 0) TO STDOUT (FORMAT binary)") as copy:
            messages = [bytes(message) for message in copy]
        if not is_control and messages != [b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\xff\xff"]:
            violations.append(f"COPY without rows: got {messages}, expected the header and the trailer in one message")
    return violations


support.run_reproduction(reproduce)
