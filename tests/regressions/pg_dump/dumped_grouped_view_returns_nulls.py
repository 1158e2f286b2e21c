"""Loaded into PostgreSQL, a dumped view that groups by a column with COLLATE "C" returns one row of NULLs.

Severity: wrong (psql prints one error, and exits with 0)
Trigger: plain use
Promise: C3
Expected: the view returns the totals.
Got: pg_dump creates a placeholder view of NULLs, and its CREATE OR REPLACE VIEW gives "cannot change collation of view column".
Cause: pg_attribute.attcollation of a view's column lacks the collation, so the placeholder has no COLLATE. AddViewReferences()
  (src/sql/system_catalog/dependency_tables.cc) causes a placeholder for every view whose text has "group" and whose table has a primary key.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operations_support
import operator_support
import support

QUERY = "SELECT currency, total FROM totals"


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            f'''CREATE TABLE accounts (id int PRIMARY KEY, currency text {'' if is_control else 'COLLATE "C"'}, balance int)''',
            "INSERT INTO accounts VALUES (1, 'EUR', 100)",
            "CREATE VIEW totals AS SELECT currency, sum(balance) AS total FROM accounts GROUP BY currency",
            "CREATE VIEW codes AS SELECT lower(currency) FROM accounts GROUP BY 1",
            "CREATE VIEW by_key AS SELECT currency, count(*) FROM accounts GROUP BY id"])
        errors = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        expected, actual = (operator_support.fetch_outcome(url, QUERY) for url in (cluster.urls[0], target_url))
    return errors + ([] if actual == expected else [f"in PostgreSQL, {QUERY} returns {actual}; expected {expected}"])


support.run_reproduction(reproduce)
