"""After ALTER DOMAIN adds a check with now(), a table with an index on a cast to that domain rejects valid inserts, updates and deletes.

Severity: wrong
Trigger: plain use (--control compares with a constant instead of now()). A regression: 0dd6aaf accepts the statements.
Promise: Q1, D12, D17
Expected: as in PostgreSQL 15, the statements succeed, because all values are in the past.
Got: ALTER DOMAIN succeeds, and then each statement fails with 23514, also the DELETE. A backup and `cluster verify` fail too.
Cause: 1f842e76. DdlEditor::UpdateDomainUses (src/sql/ddl/domains.cc) copies the new check into the index expression without CREATE INDEX's test
for immutability. src/sql/executor/stored_table.cc:79 sends the session's settings only for checks, so now() is 2000-01-01 in the index.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE DOMAIN past_time AS timestamptz;
CREATE TABLE payments (id int PRIMARY KEY, paid_at timestamptz);
CREATE INDEX ON payments ((paid_at::past_time));
INSERT INTO payments VALUES (1, '2020-01-01');
"""


def reproduce(is_control):
    upper_bound = "'2025-01-01 00:00+00'" if is_control else "now()"
    return sql_support.check_cases(SETUP, [[
        (f"ALTER DOMAIN past_time ADD CHECK (VALUE <= {upper_bound})", "ALTER DOMAIN"),
        ("INSERT INTO payments VALUES (2, '1999-12-31')", "INSERT 0 1"),
        ("INSERT INTO payments VALUES (3, '2000-01-02')", "INSERT 0 1"),
        ("UPDATE payments SET paid_at = '2022-01-01' WHERE id = 1", "UPDATE 1"),
        ("DELETE FROM payments WHERE id = 1", "DELETE 1"),
    ]])


support.run_reproduction(reproduce)
