"""A backup beside inserts with explicit IDs moves a serial column's sequence into the range of those IDs.

Severity: wrong
Trigger: plain use. A serial column also holds IDs that the application supplies from a higher range, and one is inserted during the backup.
Promise: O17 (a backup holds the sequences), O20. pg_dump keeps the position.
Expected: the restored sequence continues with 200001, like the source's, as it does without the concurrent inserts (--control).
Got: backup and restore exit with 0 without a warning. The restored sequence continues above 1000000000, so the next default takes the
application's next explicit ID, whose insert then fails with 23505.
Cause: AdvanceLaggingSequences (src/backup/backup.cc:105) assumes a concurrent setval() whenever the column's maximum differs between the backup's
snapshot and a later one. It does not check whether the sequence has moved backwards.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import concurrent.futures
import itertools

import operator_support
import support

ROW_COUNT = 200_000
FIRST_EXPLICIT_ID = 1_000_000_000
DEFAULT_INSERT = "INSERT INTO payments (origin) VALUES ('local') RETURNING id"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as source, \
            support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target:
        backup_directory = source.directory.parent / "backup"
        explicit_ids = itertools.count(FIRST_EXPLICIT_ID)
        with support.connect(source.urls[0]) as connection, concurrent.futures.ThreadPoolExecutor() as executor:
            connection.execute("CREATE TABLE payments (id bigserial PRIMARY KEY, origin text)")
            connection.execute(f"INSERT INTO payments (origin) SELECT 'local' FROM generate_series(1, {ROW_COUNT})")
            connection.execute(f"INSERT INTO payments VALUES ({next(explicit_ids)}, 'partner')")
            backup = executor.submit(operator_support.run_backup_tool, "backup", source, backup_directory)
            while not is_control and not backup.done():
                connection.execute(f"INSERT INTO payments VALUES ({next(explicit_ids)}, 'partner')")
            backup.result().check_returncode()
        operator_support.run_backup_tool("restore", target, backup_directory).check_returncode()

        [(max_id,)] = operator_support.fetch_outcome(target.urls[0], "SELECT max(id) FROM payments")
        expected, actual = (operator_support.fetch_outcome(cluster.urls[0], DEFAULT_INSERT) for cluster in (source, target))
        if actual == expected:
            return []
        outcome = operator_support.fetch_outcome(target.urls[0], f"INSERT INTO payments VALUES ({max_id + 1}, 'partner')")
        return [f"the restored sequence gives {actual}; expected {expected}. The next explicit ID gives {outcome}"]


support.run_reproduction(reproduce)
