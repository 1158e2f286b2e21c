"""A restore into a cluster with the source's settings fails with "out of memory".

Severity: promise
Trigger: plain use
Promise: O20, O21
Expected: the restore loads every row, if necessary with fewer or smaller concurrent COPYs.
Got: "the restore is incomplete; repeat it on a new cluster". With query_memory_mb = 512, the
smallest default, that took 8 tables of 600,000 rows.
Cause: each of the 8 jobs loads a chunk in one COPY, which keeps a pending check for every row of a
DEFERRABLE unique constraint, and src/backup/restore.cc:22 neither retries 53200 nor splits a chunk.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import tempfile

import operator_support
import support

OPTIONS = {"group_count": 1, "coordinator_count": 1, "query_memory_mb": 64, "cache_size_mb": 64}


def reproduce(is_control):
    timing = "" if is_control else "DEFERRABLE"
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as directory:
        with support.start_cluster(**OPTIONS) as source:
            for index in range(8):
                operator_support.run_statements(source.urls[0], [
                    f"CREATE TABLE list{index} (id int PRIMARY KEY, position int UNIQUE {timing})",
                    *(f"INSERT INTO list{index} SELECT {offset} + id, {offset} + id "
                      "FROM generate_series(1, 10000) id" for offset in range(0, 100_000, 10_000))])
            operator_support.run_backup_tool("backup", source, directory).check_returncode()
        with support.start_cluster(**OPTIONS) as target:
            result = operator_support.run_backup_tool("restore", target, directory)
            return [operator_support.get_last_line(result.stderr)] if result.returncode else []


support.run_reproduction(reproduce)
