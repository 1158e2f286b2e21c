"""Subtotals lose their key if a subquery is written in two grouping sets and the select list has it inside an expression.

Severity: wrong (a regression of 6d510bc; 0dd6aaf refused the query with 42803)
Trigger: plain use
Promise: Q1, Q5
Expected: the subtotals EUR 30 and USD 5, as on PostgreSQL 15.
Got: both subtotals have a NULL key, so they are labeled as totals of all currencies.
Cause: the repetitions within GROUP BY remain separate keys, and ApplyGrouping() (src/sql/binder/bind_grouping.cc) maps
    the select list to the first one for which MatchesKey() is true. That key is NULL in the other grouping set.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, currency text);
CREATE TABLE entries (id int PRIMARY KEY, account_id int, kind text, amount int);
INSERT INTO accounts VALUES (1, 'EUR'), (2, 'USD');
INSERT INTO entries VALUES (1, 1, 'card', 10), (2, 1, 'fee', 20), (3, 2, 'card', 5);
"""
CURRENCY = "(SELECT currency FROM accounts WHERE accounts.id = account_id)"


def reproduce(is_control):
    grouping = f"{CURRENCY}, ROLLUP (kind)" if is_control else f"GROUPING SETS (({CURRENCY}, kind), ({CURRENCY}))"
    query = f"SELECT coalesce({CURRENCY}, 'all'), kind, sum(amount) FROM entries GROUP BY {grouping} ORDER BY 1, 2"
    expected_rows = ["EUR|card|10", "EUR|fee|20", "EUR|NULL|30", "USD|card|5", "USD|NULL|5"]
    return sql_support.check_cases(SETUP, [[(query, expected_rows)]])


support.run_reproduction(reproduce)
