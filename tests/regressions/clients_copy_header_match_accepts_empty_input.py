"""COPY with HEADER match accepts an empty file, so a reload from a failed export commits an empty table.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: C12, C13, Q1
Expected: As in PostgreSQL, the missing header fails with 22P04, which rolls the preceding DELETE back.
Got: COPY 0, and the transaction commits.
Cause: src/pgwire/copy_reader.cc:134-135 returns at the end of the data without testing whether the header was read.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import contextlib

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE rates (currency text PRIMARY KEY, rate numeric); INSERT INTO rates VALUES ('EUR', 1.1)")
        with contextlib.suppress(psycopg.errors.BadCopyFileFormat), connection.transaction():
            connection.execute("DELETE FROM rates")
            with connection.cursor().copy("COPY rates FROM STDIN (FORMAT csv, HEADER match)") as copy:
                copy.write("\n" if is_control else "")
        return [] if support.fetch_value(connection, "SELECT count(*) FROM rates") == 1 else ["the reload from an empty file committed"]


support.run_reproduction(reproduce)
