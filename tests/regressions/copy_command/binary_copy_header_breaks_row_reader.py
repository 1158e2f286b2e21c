"""psycopg cannot read the rows of a binary COPY TO, because the header has a CopyData message of its own.

Severity: needless failure
Trigger: plain use
Promise: docs/clients.md: COPY TO STDOUT takes the binary format, and psycopg observes the same as with PostgreSQL 15.
Expected: Copy.rows() returns the rows. PostgreSQL sends the header in the message of the first row, or in that of the trailer.
Got: struct.error in psycopg, for any table.
Cause: CopyWriter::WriteHeader() (src/pgwire/copy_writer.cc) ends its message. The protocol has one CopyData message for each row.
Control: the text format.
Open: see the known issues in README.md.
"""

import struct

import support


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(
            "CREATE TABLE accounts (id int PRIMARY KEY, name text); INSERT INTO accounts VALUES (1, 'a'), (2, 'b')")
        for expected in ([(1, "a")], [(1, "a"), (2, "b")]):
            statement = f"COPY (TABLE accounts ORDER BY id LIMIT {len(expected)}) TO STDOUT (FORMAT {'text' if is_control else 'binary'})"
            try:
                with support.connect(cluster.urls[0]).cursor().copy(statement) as copy:
                    copy.set_types(["int4", "text"])
                    actual = list(copy.rows())
            except struct.error as error:
                actual = repr(error)
            if actual != expected:
                violations.append(f"{statement}: got {actual}, expected {expected}")
    return violations


support.run_reproduction(reproduce)
