"""A view that was restored with generated column aliases returns wrong documents in PostgreSQL after a further ADD COLUMN.

Severity: wrong
Trigger: plain use: RENAME COLUMN, a restore, ADD COLUMN, and pg_dump into PostgreSQL
Promise: C3. The limit in docs/clients.md covers views with column aliases, but the user wrote none.
Expected: the view returns the same document in PostgreSQL 15.
Got: the dump loads without an error, and the document has the former column name and lacks the new column. 7fa759d fails too.
Cause: the aliases that FormatColumnAliases() printed set ColumnSyntax::has_implicit_matching in the restored view, so
  FormatViewQuery() (src/sql/binder/view_format.cc) uses the subquery again.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operations_support
import operator_support
import support

QUERY = "SELECT * FROM documents, shifted, quoted"


def reproduce(is_control):
    with support.start_cluster(1, 1) as first, support.start_cluster(1, 1, port_offset=30) as second, \
            operations_support.start_postgresql(support.arguments.port + 60) as postgresql_url:
        url = first.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE accounts (id int PRIMARY KEY, obsolete int, note text)",
            "INSERT INTO accounts VALUES (1, 2, 'a')",
            "CREATE VIEW documents AS SELECT to_jsonb(accounts) AS document FROM accounts",
            "CREATE VIEW shifted AS SELECT note, to_jsonb(a) FROM accounts * AS a (note, second, third)",
            'CREATE VIEW quoted AS SELECT "Id", note, to_jsonb(a) FROM ONLY (accounts) a("Id")',
            "ALTER TABLE accounts RENAME COLUMN note TO remark",
        ])
        if not is_control:
            assert not operations_support.load_dump(url, second.urls[0])
            url = second.urls[0]
        operator_support.run_statements(url, ["ALTER TABLE accounts ADD COLUMN balance int DEFAULT 5, DROP COLUMN obsolete"])
        violations = operations_support.load_dump(url, postgresql_url, "--no-owner", "--no-privileges")
        expected = operator_support.fetch_outcome(url, QUERY)
        actual = operator_support.fetch_outcome(postgresql_url, QUERY)
        return violations + ([] if actual == expected else [f"expected {expected}, got {actual}"])


support.run_reproduction(reproduce)
