"""After DROP COLUMN under a restored view with a whole-row reference, each backup exits with 1, and its restore omits the view.

Severity: needless failure; the restore loses a view that works in the source
Trigger: plain use: a restore, DROP COLUMN, and another backup
Promise: D13, C3; a restore reproduces the views of a backup
Expected: the second backup exits with 0, and its restore has the view.
Got: 'a restore would fail at CREATE VIEW ...: column "note" does not exist'. 7fa759d refuses the DROP COLUMN instead.
Cause: the restored view has the text (SELECT id, note FROM accounts "whole row"). UsesColumnOnlyInWholeRow()
  (src/sql/binder/binder.cc, 6e65fbf8) permits the drop. FormatViewQuery() then chooses column aliases, which cannot
  supply a dropped column, and so prints that select list unchanged. Backups of 45c4b11 have such a text for views without column aliases too.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support

QUERY = "SELECT * FROM documents, joined, grouped"


def copy_cluster(source, target):
    """Backs up source, restores it into target, and returns the errors."""
    backup_directory = source.directory.parent / "backup"
    results = [operator_support.run_backup_tool("backup", source, backup_directory),
               operator_support.run_backup_tool("restore", target, backup_directory)]
    return [result.stderr.strip() for result in results if result.returncode != 0]


def reproduce(is_control):
    with support.start_cluster(1, 1) as first, support.start_cluster(1, 1, port_offset=30) as second, \
            support.start_cluster(1, 1, port_offset=60) as third:
        operator_support.run_statements(first.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY, note text)",
            "INSERT INTO accounts VALUES (1, 'a')",
            "CREATE VIEW documents AS SELECT to_jsonb(a) AS document FROM accounts a (account_id)",
            "CREATE VIEW joined AS SELECT to_jsonb(a) FROM accounts a NATURAL JOIN (SELECT 1 AS id) selected",
            # As in a backup of 45c4b11.
            '''CREATE VIEW grouped AS SELECT to_jsonb(a) FROM (SELECT id, note FROM accounts "whole row") a GROUP BY id''',
            "ALTER TABLE accounts ADD COLUMN balance int DEFAULT 5",
        ])
        assert not copy_cluster(first, second)
        if not is_control:
            print("DROP COLUMN:", operator_support.fetch_outcome(second.urls[0], "ALTER TABLE accounts DROP COLUMN note"))
        expected = operator_support.fetch_outcome(second.urls[0], QUERY)
        violations = copy_cluster(second, third)
        actual = operator_support.fetch_outcome(third.urls[0], QUERY)
        return violations + ([] if actual == expected else [f"expected {expected}, got {actual}"])


support.run_reproduction(reproduce)
