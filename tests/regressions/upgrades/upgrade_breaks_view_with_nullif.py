"""After an upgrade, a view with NULLIF of a date and a timestamp fails, or returns other types than its declared ones.

Severity: wrong
Trigger: an upgrade from f82de28 or 45c4b11
Promise: D13, C14; a restore reproduces the views of a backup
Expected: the views return the same rows as before the upgrade, and the backup exits with 0.
Got: one view gives 42883, so every backup exits with 1 and a restore omits the view. The other returns an integer in a
  column that pg_attribute declares as interval. CHANGELOG.md mentions neither. 7fa759d passes.
Cause: 0b5c0104 changed the result type in ResolveNullIf(). ExpandView() binds the stored text again, and does not compare
  the result with ViewDefinition::columns.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support

DEFINITIONS = [
    """CREATE TABLE bills (id int PRIMARY KEY, due date, paid timestamp, booked timestamptz,
       age text GENERATED ALWAYS AS (extract(hour FROM nullif(due, paid) - date '2024-01-01')::text) STORED,
       note text DEFAULT nullif(date '2024-01-02', timestamp '2000-01-01')::text,
       CHECK (nullif(due + 1, paid) - due < interval '2 days'))""",
    "CREATE UNIQUE INDEX ON bills (nullif(due, paid))",
    "INSERT INTO bills VALUES (1, '2024-01-05', '2024-01-06 12:00', '2024-01-01 00:00+00'), (2, '2024-01-07', '2024-01-07', NULL)",
    """CREATE VIEW "a AS b" ("c AS d") AS SELECT NULLIF /* , */ (nullif(b.due, paid) -- ,
       , booked), nullif(paid, booked) AT TIME ZONE 'Asia/Tokyo' FROM bills b""",
    """CREATE VIEW grouped AS SELECT nullif(CASE WHEN ARRAY[id, 1] <> '{}' THEN least(due, due) END, paid) - date '2024-01-01' AS age
       FROM bills GROUP BY nullif(CASE WHEN ARRAY[id, 1] <> '{}' THEN least(due, due) END, paid)""",
    """CREATE VIEW nested AS SELECT grouped.age, n::text, (SELECT nullif(bills.due, bills.booked)::text), nullif(due, '2024-01-05') AS same
       FROM grouped, bills, nullif(due, paid) n""",
    "ALTER TABLE bills RENAME TO receipts",
]
QUERIES = [f"SELECT r::text FROM {name} r ORDER BY 1" for name in ("receipts", '"a AS b"', "grouped", "nested")] + [
    """INSERT INTO receipts VALUES (3, '2024-01-05') ON CONFLICT (nullif(due, paid))
       DO UPDATE SET note = excluded.note, due = excluded.due RETURNING id, age, note"""]


def check_copies(is_control):
    """Compares QUERIES after an upgrade, and after restores of the backups that each program takes of each server."""
    violations = []
    with operator_support.start_released_cluster(is_control, group_count=1, coordinator_count=1) as source:
        operator_support.run_statements(source.urls[0], DEFINITIONS + QUERIES)
        expected_results = [operator_support.fetch_outcome(source.urls[0], query) for query in QUERIES]

        def compare_results(name, cluster):
            for query, expected in zip(QUERIES, expected_results):
                actual = operator_support.fetch_outcome(cluster.urls[0], query)
                if actual != expected:
                    violations.append(f"{name}: {query}: expected {expected}, got {actual}")

        def check_restore(name, backup_binary):
            directory = source.directory.parent / name
            operator_support.run_program(backup_binary, "backup", "--url", source.urls[0], directory)
            with support.start_cluster(1, 1, port_offset=50) as target:
                operator_support.run_backup_tool("restore", target, directory)
                compare_results(name, target)

        check_restore("released_program", source.binary)
        check_restore("released_server", support.arguments.binary)
        operator_support.upgrade_cluster(source)
        compare_results("upgrade", source)
        check_restore("upgraded_server", support.arguments.binary)
    return violations


def check_upgrade(is_control):
    sentinel = "date '1970-01-01'" if is_control else "timestamp '1970-01-01'"
    age = f"nullif(due_date, {sentinel}) - date '2024-01-01'"
    day_count = age if is_control else f"extract(day FROM {age})"
    queries = ["TABLE ages", "TABLE day_counts"]
    with operator_support.start_released_cluster(False) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE invoices (id int PRIMARY KEY, due_date date)",
            "INSERT INTO invoices VALUES (1, '2024-01-05')",
            f"CREATE VIEW ages AS SELECT {age} AS age FROM invoices",
            f"CREATE VIEW day_counts AS SELECT {day_count} AS day_count FROM invoices",
        ])
        expected_results = [operator_support.fetch_outcome(cluster.urls[0], query) for query in queries]
        operator_support.upgrade_cluster(cluster)
        violations = []
        for query, expected in zip(queries, expected_results):
            actual = operator_support.fetch_outcome(cluster.urls[0], query)
            if actual != expected:
                violations.append(f"{query}: expected {expected}, got {actual}")
        result = operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup")
        if result.returncode != 0:
            violations.append(operator_support.get_last_line(result.stderr))
        return violations


def reproduce(is_control):
    return check_upgrade(is_control) or check_copies(is_control)


support.run_reproduction(reproduce)
