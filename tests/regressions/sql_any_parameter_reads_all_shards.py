"""= ANY($1) on an integer distribution column scans the whole table on every shard if $1 is a numeric array.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q17
Expected: a key look-up on one shard, as for a numeric scalar parameter or a numeric array literal.
Got: "Remote on all 3 shards" with a table scan.
Cause: src/sql/planner/key_conditions.cc:101-103 converts numerics to integer keys only if the array is written out.
Repeats: 2 of 2 runs; control 0 of 1.
"""

from decimal import Decimal

import support


def reproduce(is_control):
    with support.start_cluster(group_count=3, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance int)")
        account_ids = [7] if is_control else [Decimal(7)]
        plan = [line for line, in connection.execute("EXPLAIN SELECT * FROM accounts WHERE id = ANY(%s)", [account_ids])]
    return [f"account_ids={account_ids}: expected one shard, got {plan}"] if "all 3 shards" in " ".join(plan) else []


support.run_reproduction(reproduce)
