"""Loaded into PostgreSQL, a view that groups by a primary key returns NULLs, because the dump declares another collation.

Severity: wrong (psql prints an error)
Trigger: CREATE OR REPLACE VIEW changes the collation of a column that the view reads, which PostgreSQL refuses. Or the view casts text to a
  domain over name, or to name beside a literal in CASE or COALESCE.
Promise: C3
Expected: the views return the same rows in PostgreSQL 15, as they do from a dump of 5a984fe. On 45c4b11, only the domain fails, for another
  cause.
Got: "cannot change collation of view column", and PostgreSQL keeps the placeholder that pg_dump has created.
Cause: since 595fc44d, a view stores the collations of its expressions. Apply(CreateView) (src/sql/ddl/objects.cc) neither refuses a changed
  collation nor updates the dependent views. BindExpression() (src/sql/binder/bind_expression.cc) does not give a cast to a domain over name, or
  a literal that CASE or COALESCE converts to name, the collation "C".
Repeats: every run.
"""

import operations_support
import operator_support
import support


def reproduce(is_control):
    type_name = "text" if is_control else "name"
    expressions = {
        "replaced_source": "(SELECT upper(code) FROM codes)",
        "domain_cast": "note::identifier",
        "converted_literal": f"coalesce(note::{type_name}, 'none')",
    }
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            f"CREATE DOMAIN identifier AS {type_name}",
            'CREATE TABLE accounts (id int PRIMARY KEY, currency text COLLATE "C", note text)',
            "INSERT INTO accounts VALUES (1, 'eur', 'usd')",
            "CREATE VIEW codes AS SELECT currency AS code FROM accounts",
            *(f"CREATE VIEW {name} AS SELECT note, {expression} AS label FROM accounts GROUP BY id"
              for name, expression in expressions.items())])
        if not is_control:  # An error is valid too.
            operator_support.fetch_outcome(cluster.urls[0], "CREATE OR REPLACE VIEW codes AS SELECT note AS code FROM accounts")
        violations = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        for name in expressions:
            expected, actual = (operator_support.fetch_outcome(url, f"TABLE {name}") for url in (cluster.urls[0], target_url))
            if actual != expected:
                violations.append(f"{name}: expected {expected}, got {actual}")
    return violations


support.run_reproduction(reproduce)
