"""After ADD COLUMN on a table that a view groups by its primary key, every backup fails, although the view still works.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: O17, C3 (docs/operations.md excepts only views that are cyclic, ambiguous or too deep)
Expected: the backup succeeds, and the view's printed definition is valid SQL, as in PostgreSQL.
Got: "a restore would fail at view public.balances: column "a.owner" must appear in the GROUP BY clause", and no backup. `pg_get_viewdef` returns
the same text, which CREATE VIEW refuses with 42803; `pg_dump` uses that function.
Cause: src/sql/catalog/format.cc:96 prints a table whose column list has changed as `(SELECT columns FROM table)`, which has no primary key for the
functional dependency, unless the view uses all its columns. RENAME COLUMN and DROP COLUMN take the same branch. src/sql/dump/schema_dump.cc:206 then fails the whole backup.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE accounts (id bigint PRIMARY KEY, owner text, email text)", "CREATE TABLE entries (account_id bigint, amount bigint)",
            "CREATE VIEW balances AS SELECT a.id, a.owner, sum(amount) FROM accounts a JOIN entries ON account_id = a.id GROUP BY a.id",
            "" if is_control else "ALTER TABLE accounts ADD COLUMN phone text", "TABLE balances"])
        result = operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup")
        violations = [f"backup: {operator_support.get_last_line(result.stderr)}"] if result.returncode != 0 else []
        definition = operator_support.fetch_outcome(url, "SELECT pg_get_viewdef('balances')")[0][0]
        if error := operator_support.fetch_outcome(url, f"CREATE VIEW balances_copy AS {definition}"):
            violations.append(f"pg_get_viewdef returns {definition!r}: {error}")
        return violations


support.run_reproduction(reproduce)
