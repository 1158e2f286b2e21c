"""An upsert on an expression or partial index of either release fails with 42P10 after an upgrade or a restore.

Severity: promise
Trigger: operator action
Promise: O24, Q6
Expected: the same INSERT ... ON CONFLICT finds the existing row, and a target with another meaning gives 42P10.
Got: 42P10 for an IN list with a column of another type. After a restore, also for a converted ARRAY[] and a row IS DISTINCT FROM with NULL.
Cause: inference compares trees. The releases converted all items of IN to one type. They print a conversion of ARRAY[] as a cast, which binds to
  casts of the elements, and a row comparison as `n IS DISTINCT FROM NULL`, which binds to IS NOT NULL.
"""

import tempfile

import operator_support
import support

COLUMNS = "a int, n int, b bigint, ts timestamp, d date, ch char(4), vc varchar(5), r real, tx text"
ROW = "(2, 3, 2, '2024-01-31', '2024-01-31', 'ab', 'ab', 2, 'ab')"
CONDITIONS = ["a IN (7, b)", "a IN (7, 8, b, NULL)", "n NOT IN (b, 1.5)", "2.0 IN (1.5, a)", "ch IN ('ab', vc)", "d IN (ts, '2024-01-31')",
              "b = ANY (ARRAY[2])", "b = ANY (ARRAY[a, 1, NULL])", "ts = ANY (ARRAY[d])", "(a, n) IS DISTINCT FROM (2, NULL)",
              "(1, NULL) IS DISTINCT FROM (a, NULL)", "(NULL, a) IS DISTINCT FROM (n, b)"]
KEYS = CONDITIONS + ["ARRAY[a] || b", "array_append(ARRAY[a, NULL, 3], b)", "(a, n) IS NOT DISTINCT FROM (2, NULL)"]
TARGETS = [f"(({key}))" for key in KEYS] + [f"(a) WHERE {condition}" for condition in CONDITIONS]
UNMATCHED_TARGETS = ["((a IN (8, b)))", "((ARRAY[n] || b))", "(((a, b) IS DISTINCT FROM (2, NULL)))", "(a) WHERE vc IS NOT NULL"]
# Each key converts the items of its target to their common type, which changes a comparison.
INEQUIVALENT_KEYS = {"a IN (r, 16777217)": "a = ANY (ARRAY[r, 16777217])", "ch IN (tx, 'x')": "ch = ANY (ARRAY[tx::bpchar, 'x'])",
                     "vc IN (ch, 'x')": "vc = ANY (ARRAY[ch::varchar, 'x'])", "r IN (a, n)": "r = ANY (ARRAY[a::real, n::real])",
                     "d IN (ts, '2024-01-31 10:00')": "d = ANY (ARRAY[ts, '2024-01-31 10:00'])"}


def format_upsert(table_number, target):
    return f"INSERT INTO t{table_number} VALUES {ROW} ON CONFLICT {target} DO NOTHING RETURNING a"


def check_upserts(stage, url):
    violations = []
    for number, target in enumerate(TARGETS):
        if outcome := operator_support.fetch_outcome(url, format_upsert(number, target)):
            violations.append(f"after the {stage}, {target}: {outcome}")
        for unmatched_target in UNMATCHED_TARGETS:
            outcome = operator_support.fetch_outcome(url, format_upsert(number, unmatched_target))
            if not str(outcome).startswith("42P10"):
                violations.append(f"after the {stage}, {unmatched_target} on the index {target}: {outcome}, expected 42P10")
    return violations


def check_inequivalent_keys(url):
    violations = []
    for number, (target, key) in enumerate(INEQUIVALENT_KEYS.items(), start=len(TARGETS)):
        operator_support.run_statements(url, [f"CREATE TABLE t{number} ({COLUMNS}); CREATE UNIQUE INDEX ON t{number} (({key}))"])
        outcome = operator_support.fetch_outcome(url, format_upsert(number, f"(({target}))"))
        if not str(outcome).startswith("42P10"):
            violations.append(f"{target} on the index {key}: {outcome}, expected 42P10")
    return violations


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as backup_directory:
        with operator_support.start_released_cluster(is_control, group_count=1, coordinator_count=1) as source:
            for number, target in enumerate(TARGETS):
                operator_support.run_statements(source.urls[0], [
                    f"CREATE TABLE t{number} ({COLUMNS}); CREATE UNIQUE INDEX ON t{number} {target}", format_upsert(number, target)])
            operator_support.run_backup_tool("backup", source, backup_directory).check_returncode()
            operator_support.upgrade_cluster(source)
            violations = check_upserts("upgrade", source.urls[0])
        with support.start_cluster(group_count=1, coordinator_count=1) as restored:
            operator_support.run_backup_tool("restore", restored, backup_directory).check_returncode()
            return violations + check_upserts("restore", restored.urls[0]) + check_inequivalent_keys(restored.urls[0])


support.run_reproduction(reproduce)
