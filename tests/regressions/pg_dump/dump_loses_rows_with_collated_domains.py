"""PostgreSQL refuses dumped rows and views that combine domains of two collations, or use a domain over name with the default collation.

Severity: loss (psql prints an error)
Trigger: a CHECK or a view combines domains with COLLATE "C" and "POSIX", which fails in PostgreSQL. Or a view that groups by a primary key
  casts to a domain over name COLLATE "default".
Promise: C3
Expected: the same rows in PostgreSQL 15, as from a dump of 5a984fe.
Got: the table with the CHECK is empty, and the views are placeholders of NULLs.
Cause: since 979d8876, a dump has the collations of domains, but MergeCollations() (src/sql/binder/collation.cc) accepts conflicts. Also,
  Bind(Cast) (src/sql/binder/bind_expression.cc) ignores a declared default collation, so the cast gets another collation than in PostgreSQL.
Repeats: every run. Not on 5a984fe. On 45c4b11, only the cast fails, for another cause.
  The control declares no collations and no domain over name.
"""

import operations_support
import operator_support
import support

EXPRESSIONS = ["source || target", "note::identifier"]


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            "SET check_function_bodies = off",
            'CREATE DOMAIN source_code AS text' + ('' if is_control else ' COLLATE "C"'),
            'CREATE DOMAIN target_code AS text' + ('' if is_control else ' COLLATE "POSIX"'),
            'CREATE DOMAIN identifier AS ' + ('text' if is_control else 'name COLLATE "default"'),
            "CREATE TABLE accounts (id int PRIMARY KEY, note text, source source_code, target target_code)",
            "CREATE TABLE transfers (id int PRIMARY KEY, source source_code, target target_code, CHECK (source <> target))",
            "CREATE TABLE casts (id int PRIMARY KEY, source text, target text, CHECK (source::source_code < target::target_code))",
            "INSERT INTO casts VALUES (1, 'b', 'c')",
            "INSERT INTO accounts VALUES (1, 'a', 'b', 'c'); INSERT INTO transfers VALUES (1, 'b', 'c')",
            *(f"CREATE VIEW v{index} AS SELECT note, {expression} AS label FROM accounts GROUP BY id"
              for index, expression in enumerate(EXPRESSIONS))])
        violations = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        for name in ["transfers", "casts"] + [f"v{index}" for index in range(len(EXPRESSIONS))]:
            expected, actual = (operator_support.fetch_outcome(url, f"TABLE {name}") for url in (cluster.urls[0], target_url))
            if actual != expected:
                violations.append(f"{name}: expected {expected}, got {actual}")
    return violations


support.run_reproduction(reproduce)
