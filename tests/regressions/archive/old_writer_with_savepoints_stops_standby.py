"""Writers that are older than the archived log stop a standby, whichever of their rows they keep.

Severity: promise
Trigger: plain use, with a transaction that is older than archive_retention_s
Promise: R13.
Expected: the standby has exactly the source's rows, after rollbacks before its base backup, before its creation and after that.
Got: pg_promote() fails with 55000.
Cause: as in writer_before_archived_log_stops_standby.py.
"""

import time

import archive_support
import operator_support
import support

GROUP_COUNT = 2
QUERY = "SELECT count(*), md5(string_agg(id || note, ',' ORDER BY id)) FROM payments"


def insert_rows(connection, first_id):
    connection.execute(f"INSERT INTO payments SELECT n, repeat(md5(n::text), 4) FROM generate_series({first_id}, {first_id} + 29999) n")


def reproduce(is_control):
    settings = {"archive_interval_ms": 100, "archive_backup_interval_s": 120, "archive_retention_s": 3600 if is_control else 1}
    with archive_support.start_archived_cluster(GROUP_COUNT, **settings) as (source, location):
        writer, small_writer = support.connect(source.urls[0]), support.connect(source.urls[0])
        writer.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
        small_writer.execute("BEGIN; INSERT INTO payments VALUES (0, 'not spilled')")
        writer.execute("BEGIN")
        for first_id, statement in ((100_000, "SAVEPOINT a"), (200_000, "ROLLBACK TO a"), (210_000, "SAVEPOINT b"), (300_000, "SAVEPOINT c"),
                                    (400_000, "SELECT")):
            insert_rows(writer, first_id)
            writer.execute(statement)
        first_objects = [min(location.glob(f"*/data-{group}/log/*")) for group in range(GROUP_COUNT)]
        archive_support.run_archive_command("backup", location)
        assert is_control or support.wait_until(lambda: not any(path.exists() for path in first_objects), 60), "no log has expired"
        writer.execute("ROLLBACK TO c")
        insert_rows(writer, 410_000)
        time.sleep(archive_support.UPLOAD_DELAY_S)
        with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
            writer.execute("ROLLBACK TO b")
            insert_rows(writer, 310_000)
            writer.execute("DELETE FROM payments WHERE id % 7 = 0; UPDATE payments SET note = 'updated' WHERE id % 100 = 0; COMMIT")
            small_writer.execute("COMMIT")
            expected_rows = writer.execute(QUERY).fetchall()
            source.run_command("down")
            for query, expected in (("SELECT pg_promote()", [(True,)]), (QUERY, expected_rows)):
                outcome = operator_support.fetch_outcome(standby.urls[0], query)
                if outcome != expected:
                    return [f"{query} gives {outcome}; expected {expected}"]
            return []


support.run_reproduction(reproduce)
