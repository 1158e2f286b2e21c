"""EXCEPT and INTERSECT give 42804 for record columns that differ before their first dissimilar field.

Severity: needless failure
Trigger: plain use. An operand has DISTINCT or LIMIT, or reads the record from a subquery.
Promise: Q1
Expected: the rows that PostgreSQL 15, 45c4b11 and 5a984fe return. The same query succeeds in a view.
Got: 42804, before any row is read.
Cause: since a4fc854e, CombineOperands() (src/sql/binder/bind_common_table.cc) follows a column to its row, and fails at bind time. PostgreSQL
  fails only for two records that are equal in all earlier fields.
Repeats: every run.
"""

import sql_support
import support


def reproduce(is_control):
    setup = f"""CREATE TABLE accounts AS SELECT 1 AS id, 5 AS balance;
                CREATE TABLE copies AS SELECT 2 AS id, 5::{"int" if is_control else "numeric"} AS balance"""
    accounts, copies = (f"ROW(id, balance) r FROM {table}" for table in ("accounts", "copies"))
    return sql_support.check_cases(setup, [[
        (f"SELECT DISTINCT {accounts} EXCEPT SELECT DISTINCT {copies}", ["(1,5)"]),
        (f"SELECT r FROM (SELECT {accounts}) a EXCEPT SELECT r FROM (SELECT {copies}) c", ["(1,5)"]),
        (f"SELECT r FROM (SELECT {accounts}) a INTERSECT SELECT r FROM (SELECT {copies}) c", [])]])


support.run_reproduction(reproduce)
