"""Below an aggregate, a LEFT JOIN on bpchar LIKE ANY counts a replicated row as both matched and
unmatched.

Severity: wrong
Trigger: plain use
Promise: Q1, Q4, Q13
Expected: 'a' and 'a ' each match one of two rules, so count(*) is 2, as in PostgreSQL.
Got: 3.
Cause: src/sql/planner/predicate_pushdown.cc:206 takes LIKE ANY for a test that cannot distinguish
    equal values, so the anti join of outer_join_split.cc sees only one of the two codes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SETUP = """
CREATE TABLE rules (id int PRIMARY KEY, patterns text[]) {distribution};
CREATE TABLE payments (id int PRIMARY KEY, code bpchar);
INSERT INTO rules VALUES (1, ARRAY['a']), (2, ARRAY['a ']);
INSERT INTO payments VALUES (1, 'a'), (2, 'a ');
"""
QUERY = "SELECT count(*) FROM rules LEFT JOIN payments ON code LIKE ANY (patterns)"


def reproduce(is_control):
    setup = SETUP.format(distribution="" if is_control else "DISTRIBUTE BY REPLICATION")
    return sql_support.check_cases(setup, [[(QUERY, ["2"])]])


support.run_reproduction(reproduce)
