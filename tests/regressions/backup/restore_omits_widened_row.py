"""A backup exits with 0, but its restore omits a row that ADD COLUMN has taken beyond 32 MiB.

Severity: loss
Trigger: plain use
Promise: O17, O19
Expected: the restore loads both rows.
Got: it loads the other row, names the file and line of this one, and exits with 1.
Cause: ADD COLUMN with a constant default reads no row, so it does not apply kMaxRowSize
(src/datanode/request_access.h), which the COPY of a restore does.
"""

import operator_support
import support


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target):
        operator_support.run_statements(source.urls[0], [
            "CREATE TABLE t (id int PRIMARY KEY, document text)",
            "INSERT INTO t VALUES (1, repeat('x', 33554000)), (2, 'short')",
            "ALTER TABLE t ADD note text" + ("" if is_control else f" DEFAULT '{'y' * 8000000}'")])
        directory = source.directory.parent / "backup"
        operator_support.run_backup_tool("backup", source, directory).check_returncode()
        result = operator_support.run_backup_tool("restore", target, directory)
        if result.returncode != 0:
            return [operator_support.get_last_line(result.stderr)]
        expected_rows, rows = (
            operator_support.fetch_outcome(
                cluster.urls[0], "SELECT id, md5(document), md5(note) FROM t ORDER BY id")
            for cluster in (source, target))
        assert rows == expected_rows and len(rows) == 2
        assert operator_support.fetch_outcome(
            target.urls[0], "INSERT INTO t VALUES (3, repeat('x', 33555000))").startswith("54000")
        assert operator_support.fetch_outcome(target.urls[0], "DELETE FROM t") == []
        return []


support.run_reproduction(reproduce)
