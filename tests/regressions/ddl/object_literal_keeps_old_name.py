"""A `regtype`, `regnamespace` or `regclass` literal in a default keeps its object's old name.

Severity: wrong
Trigger: plain use
Promise: Q1, O19
Expected: after the renames, the defaults store the new names, as in PostgreSQL. A backup restores.
Got: they store the old names. The backup exits with 0, and its restore stops before the rows:
type "state" does not exist.
Cause: the stored constant has the name of its creation. IsObjectConstant()
(src/sql/catalog/format.cc:110) renames it only for printing, and omits `regtype`.
f3ce196 has a fix (journal/old-views.md, Literals).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    suffix = "" if is_control else "_v2"
    expected_rows = [(f"state{suffix}", f"tenant{suffix}", f"orders{suffix}")]
    violations = []
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target):
        operator_support.run_statements(source.urls[0], [
            "CREATE TYPE state AS ENUM ('open')",
            "CREATE SCHEMA tenant; CREATE TABLE orders (id int)",
            """CREATE TABLE events (type_name text DEFAULT 'state'::regtype::text,
                                    schema_name text DEFAULT 'tenant'::regnamespace::text,
                                    table_name text DEFAULT 'orders'::regclass::text)""",
            "SELECT 1" if is_control else """ALTER TYPE state RENAME TO state_v2;
                ALTER SCHEMA tenant RENAME TO tenant_v2; ALTER TABLE orders RENAME TO orders_v2""",
            "INSERT INTO events DEFAULT VALUES"])
        backup_directory = source.directory.parent / "backup"
        operator_support.run_backup_tool("backup", source, backup_directory).check_returncode()
        result = operator_support.run_backup_tool("restore", target, backup_directory)
        if result.returncode != 0:
            violations.append(operator_support.get_last_line(result.stderr))
        rows = operator_support.fetch_outcome(source.urls[0], "TABLE events")
        if rows != expected_rows:
            violations.append(f"the defaults stored {rows}; expected {expected_rows}")
    return violations


support.run_reproduction(reproduce)
