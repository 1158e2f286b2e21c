"""PostgreSQL cannot load or run a dumped view that has a `record` column, or that combines two collations.

Open: see the known issues in README.md.
Severity: needless failure (psql or the query prints an error)
Trigger: a view that fails in PostgreSQL as it was written
Promise: C3
Expected: CREATE VIEW fails, or the view returns as many rows in PostgreSQL 15.
Got: the view is missing there, or gives 42P22. No table loses a row.
Cause: a table's whole row has the type `record` too, so Apply(CreateView) (src/sql/ddl/views.cc) accepts every such column.
  AddOutputCollation() (src/sql/binder/derive_column_type.cc) resolves a conflict of collations only in an output expression.
"""

import operations_support
import operator_support
import support


def reproduce(is_control):
    queries = {
        "record_column": f"SELECT ROW(id, source){'::text' if is_control else ''} AS fields FROM transfers",
        "comparison": "SELECT id FROM transfers WHERE source < target",
        "released_union": "SELECT source FROM transfers UNION SELECT target FROM transfers",
    }
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        target_collation = "C" if is_control else "POSIX"
        operator_support.run_statements(cluster.urls[0], [
            f'CREATE TABLE transfers (id int PRIMARY KEY, source text COLLATE "C", target text COLLATE "{target_collation}")',
            "INSERT INTO transfers VALUES (1, 'b', 'c')"])
        for name, query in queries.items():  # An error is valid too.
            operator_support.fetch_outcome(
                cluster.urls[0], f"SET check_function_bodies = {not name.startswith('released')}; CREATE VIEW {name} AS {query}")
        operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        violations = []
        for name in queries:
            expected, actual = (operator_support.fetch_outcome(url, f"SELECT count(*) FROM {name}") for url in (cluster.urls[0], target_url))
            if actual != expected:
                violations.append(f"{name}: expected {expected}, got {actual}")
    return violations


support.run_reproduction(reproduce)
