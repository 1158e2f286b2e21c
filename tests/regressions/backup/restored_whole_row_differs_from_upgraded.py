"""A view of f82de28 with a whole-row reference has its table's later columns after an upgrade, but not after a restore.

Severity: wrong
Trigger: ADD COLUMN under such a view in f82de28, and a restore of a backup that f82de28 took
Promise: D13, C14
Expected: the upgraded view has the later column. The restored one has the result of the SQL in the backup, and the restore names it.
Got: the restored view keeps the result of f82de28, without a warning.
Cause: f82de28 prints `FROM accounts a` as `FROM (SELECT id FROM public.accounts) a`, which a user may also have written.
Repeats: every run.
"""

import operator_support
import support


def reproduce(is_control):
    with (operator_support.start_released_cluster(is_control, group_count=1, coordinator_count=1) as source,
          support.start_cluster(1, 1, port_offset=50) as target):
        operator_support.run_statements(source.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY)",
            "CREATE VIEW documents AS SELECT to_jsonb(a) FROM accounts a",
            "ALTER TABLE accounts ADD COLUMN balance int",
            "INSERT INTO accounts VALUES (1, 5)"])
        for subcommand, cluster in (("backup", source), ("restore", target)):
            result = operator_support.run_backup_tool(subcommand, cluster, source.directory.parent / "backup")
            result.check_returncode()
        operator_support.upgrade_cluster(source)
        upgraded, restored = (operator_support.fetch_outcome(cluster.urls[0], "TABLE documents") for cluster in (source, target))
    has_warning = 'view "documents" uses the whole row of a subquery' in result.stderr
    full_rows = [({"id": 1, "balance": 5},)]
    expected = (full_rows, full_rows, False) if is_control else (full_rows, [({"id": 1},)], True)
    return [] if (upgraded, restored, has_warning) == expected else [f"{upgraded=}, {restored=}, {has_warning=}"]


support.run_reproduction(reproduce)
