"""After a type is renamed, the alias that a dumped view gets for a cast can be a syntax error, so a backup fails and pg_dump's output loses the view.

Severity: promise
Trigger: plain use. No space follows the cast, or it contains a column named "select" (--control does not rename). A regression from 0dd6aaf.
Promise: C3, O17
Expected: the backup succeeds.
Got: it exits with 1, for "CAST(id + 1 AS public.amount) AS positiveFROM public.t" and "CAST(t.select + 1 AS public.amount AS positive)".
Cause: c0d010fa, src/sql/parser/tokens.cc. QueryRewriter::GetText appends no space after the alias, and FindEndOfSelectItem takes a column's
name after a dot for the keyword.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support

SETUP = """
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE t (id int PRIMARY KEY, "select" int, "from" int);
CREATE VIEW without_space AS SELECT CAST(id + 1 AS positive)FROM t;
CREATE VIEW keyword_column AS SELECT CAST(t.select + 1 AS positive) FROM t;
CREATE VIEW quoted_names AS SELECT id::"positive"FROM"t"WHERE id > 0;
CREATE TYPE status AS ENUM ('open');
CREATE VIEW keyword_subscript AS SELECT ('{open}'::status[])[t.from] FROM t;
"""


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SETUP)
        if not is_control:
            connection.execute("ALTER DOMAIN positive RENAME TO amount; ALTER TYPE status RENAME TO state")
        backup = operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup")
        return [] if backup.returncode == 0 else [f"the backup failed: {backup.stderr}"]


support.run_reproduction(reproduce)
