"""A multi-row upsert whose DO UPDATE has a correlated subquery with a join succeeds, but one proposed row is not stored.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q1, Q6, Q13
Expected: INSERT 0 6: row 201 renames the owner of 'e1', so row 202 has no conflict and is inserted.
Got: INSERT 0 5 without an error, and row 202 is missing.
Cause: src/sql/planner/subquery_batching.cc:117 puts a Sorted Aggregate between the conflict search and the writes. It reads
  past the batch boundaries of SplitBatches (modification_nodes.cc:293), so row 202 finds its conflict before row 201 is
  written. src/sql/executor/write_operators.cc:226 then discards it as a second update of one row.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, total bigint);
CREATE TABLE cards (id int PRIMARY KEY, plan_id int);
CREATE TABLE plans (id int PRIMARY KEY, fee int);
INSERT INTO users VALUES (1, 'e1', 0);
INSERT INTO cards VALUES (1, 7);
INSERT INTO plans VALUES (7, 10);
"""
CASES = [
    [
        ("INSERT INTO users VALUES (201, 'e1', 1), (202, 'e1', 2), (203, 'x3', 3), (204, 'x4', 4), (205, 'x5', 5), (206, "
         "'x6', 6) ON CONFLICT (email) DO UPDATE SET email = users.email || '.old', total = (SELECT sum(fee) FROM cards JOIN "
         "plans ON plans.id = plan_id WHERE cards.id = users.id)",
         "INSERT 0 6"),
        ("SELECT id, email FROM users ORDER BY id", ["1|e1.old", "202|e1", "203|x3", "204|x4", "205|x5", "206|x6"]),
    ],
]
CONTROL_CASES = [
    [
        ("INSERT INTO users VALUES (201, 'e1', 1), (202, 'e1', 2), (203, 'x3', 3), (204, 'x4', 4), (205, 'x5', 5), (206, "
         "'x6', 6) ON CONFLICT (email) DO UPDATE SET email = users.email || '.old', total = (SELECT sum(plan_id) FROM cards "
         "WHERE cards.id = users.id)",
         "INSERT 0 6"),
        ("SELECT id, email FROM users ORDER BY id", ["1|e1.old", "202|e1", "203|x3", "204|x4", "205|x5", "206|x6"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
