"""After a restore, a view depends on columns that it does not use, so `DROP COLUMN ... CASCADE` drops a view that the same statement keeps in the source.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: O17, D13
Expected: a migration has the same effect in the source and in the restored cluster.
Got: in the restored cluster only, ALTER TYPE of the unused column gives 0A000, and its DROP COLUMN with CASCADE removes the view.
Cause: once a table has gained a column, src/sql/catalog/format.cc:46 prints it in a view as a subquery that lists all its earlier columns, and not only
ViewReference::used_columns. The restored view records each of them as used. `pg_get_viewdef` prints the same text.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import tempfile

import operator_support
import support

MIGRATION = ["ALTER TABLE accounts ALTER email TYPE varchar(200)", "ALTER TABLE accounts DROP COLUMN email CASCADE", "TABLE balances"]


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as backup_directory:
        with support.start_cluster(group_count=1, coordinator_count=1) as source:
            operator_support.run_statements(source.urls[0], [
                "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, email text)", "CREATE VIEW balances AS SELECT id, balance FROM accounts",
                "" if is_control else "ALTER TABLE accounts ADD COLUMN phone text"])
            operator_support.run_backup_tool("backup", source, backup_directory).check_returncode()
            expected = [operator_support.fetch_outcome(source.urls[0], statement) for statement in MIGRATION]
        with support.start_cluster(group_count=1, coordinator_count=1) as target:
            operator_support.run_backup_tool("restore", target, backup_directory).check_returncode()
            actual = [operator_support.fetch_outcome(target.urls[0], statement) for statement in MIGRATION]
    return [f"{statement}: {outcome}" for statement, source_outcome, outcome in zip(MIGRATION, expected, actual) if outcome != source_outcome]


support.run_reproduction(reproduce)
