"""`cluster verify` exits with 1 on an intact cluster that has an unpopulated materialized view with an enum column, and skips its remaining checks.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: O26, "It exits with 0 if everything agrees" (docs/verification.md)
Expected: exit status 0, and a result for each database.
Got: `column status of table public.open_orders could not be checked`, and `materialized view "open_orders" has not been populated`.
  No foreign key of that database, and no later database, is checked.
Cause: PlanVerification() (src/sql/dump/verification_plan.cc:31) plans a query of the labels for every table, also one without is_populated, which gives 55000.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TYPE order_status AS ENUM ('open', 'closed')",
            "CREATE TABLE orders (id int PRIMARY KEY, status order_status)",
            f"CREATE MATERIALIZED VIEW open_orders AS SELECT * FROM orders WHERE status = 'open' WITH {'' if is_control else 'NO'} DATA"])
        result = cluster.run_command("verify", check=False)
        return [] if result.returncode == 0 else [f"verify exited with {result.returncode}: {result.stdout.strip()}; {result.stderr.strip()}"]


support.run_reproduction(reproduce)
