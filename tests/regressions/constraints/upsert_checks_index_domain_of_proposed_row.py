"""ON CONFLICT fails at an indexed cast to a domain, for a proposed row that it does not insert.

Severity: needless failure
Trigger: plain use
Promise: Q1, Q6, D17
Expected: the debit is applied, as in PostgreSQL 15 and in 7fa759d. Only the arbiter's keys are computed for the proposed row.
Got: 23514.
Cause: since 18ff9ae1, StoredTable::CheckRow() evaluates IndexDefinition::domain_checks, and it runs before the conflict test.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE DOMAIN amount AS int CHECK (VALUE >= 0);
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE INDEX ON accounts ((balance::{}));
INSERT INTO accounts VALUES (1, 100);
"""


def reproduce(is_control):
    insert = "INSERT INTO accounts VALUES (1, -30) ON CONFLICT (id)"
    return sql_support.check_cases(SETUP.format("bigint" if is_control else "amount"), [[
        (f"{insert} DO NOTHING", "INSERT 0 0"),
        (f"{insert} DO UPDATE SET balance = accounts.balance + excluded.balance RETURNING balance", ["70"]),
    ]])


support.run_reproduction(reproduce)
