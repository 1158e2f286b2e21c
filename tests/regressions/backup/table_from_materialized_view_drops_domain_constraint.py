"""CREATE TABLE AS copies a materialized view's NULL into a column of a NOT NULL domain, and the restore then omits that constraint.

Severity: needless failure
Trigger: plain use
Promise: O17; sql-types.md: a column of CREATE TABLE AS lacks the domain if "the domain forbids NULL and an outer join or a grouping set can pad it".
Expected: the restored domain refuses NULL, as the source does.
Got: the backup succeeds. The restore prints "omitted ALTER DOMAIN public.amount SET NOT NULL" and exits with 1, and every table of the domain then accepts NULL.
Cause: the column of the materialized view keeps its domain despite the outer join, so the table inherits it, and its rows are not checked.
Control: the table is created from an ordinary view with the same query.
Open: yes
"""

import operator_support
import support


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target):
        operator_support.run_statements(source.urls[0], [
            "CREATE DOMAIN amount AS bigint NOT NULL",
            "CREATE TABLE users (id int PRIMARY KEY)",
            "CREATE TABLE wallets (id int PRIMARY KEY, balance amount)",
            "INSERT INTO users VALUES (1), (2)",
            "INSERT INTO wallets VALUES (1, 10)",
            f"CREATE {'' if is_control else 'MATERIALIZED'} VIEW balances AS SELECT * FROM users LEFT JOIN wallets USING (id)",
            "CREATE TABLE saved_balances AS SELECT * FROM balances"])
        violations = []
        for subcommand, cluster in (("backup", source), ("restore", target)):
            result = operator_support.run_backup_tool(subcommand, cluster, source.directory.parent / "backup")
            if result.returncode != 0:
                violations.append(f"{subcommand} exited with {result.returncode}: {[line for line in result.stderr.splitlines() if 'DOMAIN' in line]}")
        actual = operator_support.fetch_outcome(target.urls[0], "INSERT INTO wallets VALUES (2, NULL) RETURNING *")
        return violations + (["the restored table accepts a NULL balance"] if actual == [(2, None)] else [])


support.run_reproduction(reproduce)
