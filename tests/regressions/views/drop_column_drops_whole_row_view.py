"""DROP COLUMN ... CASCADE drops a view that uses the table only in a whole-row reference, such as to_jsonb(t).

Severity: wrong
Trigger: plain use (Django's migrations drop columns with CASCADE)
Promise: Q1, D13
Expected: as in PostgreSQL, the view remains, and its documents lack the column.
Got: the view is dropped. Without CASCADE the statement gives 2BP01, and ALTER COLUMN TYPE gives 0A000. Columns that were added after
  the view are exempt, but only until a backup or a dump is restored, so a migration that keeps the view in the source drops it in the copy.
Cause: BindViewDefinition() (src/sql/binder/binder.cc:118) records each column of an expanded whole-row reference in used_columns.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        document = "jsonb_build_object('id', id)" if is_control else "to_jsonb(t)"
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY, note text)",
            "INSERT INTO accounts VALUES (1, 'obsolete')",
            f"CREATE VIEW account_documents AS SELECT {document} AS document FROM accounts t",
            "ALTER TABLE accounts DROP COLUMN note CASCADE"])
        actual = operator_support.fetch_outcome(cluster.urls[0], "SELECT document FROM account_documents")
    expected = [({"id": 1},)]
    return [] if actual == expected else [f"the view returns {actual}; expected {expected}"]


support.run_reproduction(reproduce)
