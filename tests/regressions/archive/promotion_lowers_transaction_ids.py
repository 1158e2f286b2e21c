"""After `snapshard restore` into a cluster that has a standby, a promotion moves transaction IDs backward.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: P4: IDs are never reused, and snapshots never go backward across failover. docs/standby.md: the standby's IDs are "from a
    range that the source does not use". RaiseToLatestXmax() gives an ordinary restore IDs above the source's for this reason.
Expected: as without the restore, the promoted cluster's IDs exceed the source's, and a stored ID of a committed row counts as finished.
Got: its IDs are about 2^48, below the source's. The query of an outbox, `WHERE xid < pg_snapshot_xmin(pg_current_snapshot())`, omits the
    source's committed row, and pg_xact_status() fails with 22023 instead of returning NULL.
Cause: the standby's range is reserved once, at its creation. StepReader::ApplyEntry() (src/standby/step_reader.cc:77) ignores
    Batch::min_xmax, with which the logical restore skips 2^48 IDs and up to 2^50 more. That skip also ignores id-ranges, so in a quarter
    of all cases the source continues inside the standby's range.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import subprocess

import archive_support
import psycopg
import support


def run_tool(*options):
    subprocess.run([str(part) for part in (support.arguments.binary, *options)], check=True, capture_output=True, timeout=120)


def reproduce(is_control):
    with (archive_support.start_archived_cluster() as (source, location),
          archive_support.start_restored_cluster(location, "--latest", "--standby") as standby):
        if not is_control:
            backup_directory = source.directory.with_name("backup")
            run_tool("backup", "--url", source.urls[0], backup_directory)
            run_tool("restore", "--url", source.urls[0], backup_directory)
        writer = support.connect(source.urls[0])
        writer.execute("CREATE TABLE outbox (id int PRIMARY KEY, xid xid8 DEFAULT pg_current_xact_id())")
        source_id = int(support.fetch_value(writer, "INSERT INTO outbox VALUES (1) RETURNING xid::text"))

        connection = support.connect(standby.urls[0])
        assert support.wait_until(lambda: support.fetch_value(connection, "SELECT to_regclass('outbox') IS NOT NULL")
                                  and support.fetch_value(connection, "SELECT count(*) FROM outbox") == 1)
        source.kill_all_nodes()
        connection.execute("SELECT pg_promote()")

        violations = []
        new_id = int(support.fetch_value(connection, "SELECT pg_current_xact_id()::text"))
        if new_id <= source_id:
            violations.append(f"the promoted cluster issues ID {new_id} after the source's {source_id}")
        row_count = support.fetch_value(connection, "SELECT count(*) FROM outbox WHERE xid < pg_snapshot_xmin(pg_current_snapshot())")
        if row_count != 1:
            violations.append(f"the outbox query returns {row_count} rows, expected 1")
        try:
            connection.execute("SELECT pg_xact_status(xid) FROM outbox")
        except psycopg.Error as error:
            violations.append(f"pg_xact_status() fails with {error.sqlstate}: {error}")
        return violations


support.run_reproduction(reproduce)
