"""In a join, the WHERE of a view with an arithmetic column fails for rows that a plain comparison of the query excludes.

Severity: needless failure
Trigger: plain use
Promise: Q1
Expected: the row, as in PostgreSQL 15 and in 7fa759d.
Got: 22P02, although the query does not read the arithmetic column.
Cause: since efa74124, PullUpColumns() sets guards_outer_conditions, and JoinOrderer::Run() puts the view's conditions before
  all outer ones, including those that cannot fail. PostgreSQL tests the cheaper conjunct first.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE attributes (id int PRIMARY KEY, account_id int, kind text, value text);
INSERT INTO accounts VALUES (1);
INSERT INTO attributes VALUES (1, 1, 'limit', '500'), (2, 1, 'color', 'red');
CREATE VIEW large_attributes AS SELECT *, {} AS position FROM attributes WHERE value::int > 100;
"""


def reproduce(is_control):
    query = "SELECT v.value FROM large_attributes v JOIN accounts a ON a.id = v.account_id WHERE v.kind = 'limit'"
    return sql_support.check_cases(SETUP.format("id" if is_control else "id + 1"), [[(query, ["500"])]])


support.run_reproduction(reproduce)
