"""Loaded into Snapshard, a pg_dump lacks each view that reads another view whose owner has its table by a grant.

Severity: promise
Trigger: plain use
Promise: C3, Q1
Expected: the dump loads with all views. PostgreSQL checks table privileges when a view is read, not in CREATE VIEW.
Got: CREATE VIEW gives 42501, "permission denied for table accounts", to the superuser. pg_dump sets each owner at once, and emits all grants last.
Cause: BindViewDefinition() (src/sql/binder/binder.cc:97) leaves checks_view_owners_ set, so ExpandView() checks the privileges of the inner view's owner.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operations_support
import operator_support
import support

QUERY = "SELECT total FROM total_balance"


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target):
        for cluster in (source, target):
            operator_support.run_statements(cluster.urls[0], ["CREATE ROLE finance"])
        operator_support.run_statements(source.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
            "INSERT INTO accounts VALUES (1, 100)",
            "GRANT SELECT ON accounts TO finance",
            "GRANT CREATE ON SCHEMA public TO finance",
            "RESET ROLE" if is_control else "SET ROLE finance",
            "CREATE VIEW funded_accounts AS SELECT id, balance FROM accounts WHERE balance > 0",
            "CREATE VIEW total_balance AS SELECT sum(balance) AS total FROM funded_accounts"])
        errors = operations_support.load_dump(source.urls[0], target.urls[0])
        expected, actual = (operator_support.fetch_outcome(cluster.urls[0], QUERY) for cluster in (source, target))
    return errors + ([] if actual == expected else [f"the restored view returns {actual}; expected {expected}"])


support.run_reproduction(reproduce)
