"""A view's column fails in an outer join, for the rows that have no match in the view.

Severity: wrong (a regression of efdbcf6)
Trigger: plain use
Promise: Q1, Q4
Expected: NULL for account 2, as with PostgreSQL 15 and 0dd6aaf.
Got: 22012, 22023 and 22P02, although the expressions succeed for every row of the view.
Cause: PullUpFromChild() (src/sql/planner/late_evaluation.cc) moves a column above an outer join if its result is NULL for
    NULL inputs. A subexpression that is not strict, such as COALESCE, is then evaluated for the NULL-extended rows.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE loans (id int PRIMARY KEY, amount int, months int, code text);
INSERT INTO accounts VALUES (1), (2);
INSERT INTO loans VALUES (1, 5, 2, '3');
CREATE VIEW terms AS SELECT id, amount * (100 / coalesce(months, 0)) AS rate, amount + concat(code, months)::int AS total,
    code || jsonb_build_object(code, months)::text AS label FROM loans;
"""


def reproduce(is_control):
    join_kind, unmatched_rows = ("INNER", []) if is_control else ("LEFT", ["NULL"])
    return sql_support.check_cases(SETUP, [
        [(f"SELECT {column} FROM accounts {join_kind} JOIN terms USING (id) ORDER BY id", [value, *unmatched_rows])]
        for column, value in [("rate", "250"), ("label", '3{"3": 2}'), ("total", "37")]])


support.run_reproduction(reproduce)
