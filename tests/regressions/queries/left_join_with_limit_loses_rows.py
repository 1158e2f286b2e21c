"""Below an aggregate, a LEFT JOIN with a LIMIT subquery loses some rows of its replicated left
table and counts others twice, so a total is wrong.

Severity: wrong
Trigger: plain use
Promise: Q1, Q4, Q13
Expected: Each merchant has exactly one payment. Whichever payments the subquery selects, each
    merchant occurs once in the join, and the sum of their balances is 450015000.
Got: Another sum, such as 415020868. The same happens with row_number() OVER () instead of LIMIT.
Cause: src/sql/planner/outer_join_split.cc:103-107 plans the right side twice, for an inner join
    and an anti join. The two read different columns, so the groups send chunks of different row
    counts and LIMIT keeps different rows. No function is volatile, so a fix of HasSideEffects()
    for queries/left_join_under_aggregate_loses_rows does not cover this.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SETUP = """
CREATE TABLE merchants (id int PRIMARY KEY, balance int) {distribution};
CREATE TABLE payments (id int PRIMARY KEY, merchant_id int, note text);
INSERT INTO merchants SELECT i, i FROM generate_series(1, 30000) i;
INSERT INTO payments SELECT i, i, repeat('x', 200) FROM generate_series(1, 30000) i;
"""
JOINS = [
    "(SELECT * FROM payments LIMIT 6000) sample ON merchant_id = merchants.id",
    "(SELECT *, row_number() OVER () AS row_index FROM payments) sample "
    "ON merchant_id = merchants.id AND row_index <= 6000",
]


def reproduce(is_control):
    setup = SETUP.format(distribution="" if is_control else "DISTRIBUTE BY REPLICATION")
    query = "SELECT sum(balance), count(note) FROM merchants LEFT JOIN "
    return sql_support.check_cases(setup, [[(query + join, ["450015000|6000"])] for join in JOINS])


support.run_reproduction(reproduce)
