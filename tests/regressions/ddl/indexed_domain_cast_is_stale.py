"""A cast to a domain in an index keeps the constraints that the domain had when the index was created.

Severity: wrong
Trigger: plain use. ALTER DOMAIN after CREATE INDEX (--control creates the index last).
Promise: D17, D12, Q1
Expected: as in PostgreSQL 15, an INSERT is subject to the domain's current checks.
Got: the dropped check still rejects 200, and the added check does not reject -2.
Cause: BindStoredExpression (src/sql/binder/binder.cc) expands the cast into the domain's checks without the domain's ID, so that the index
equals the expressions of queries. ALTER DOMAIN and DROP DOMAIN therefore do not find it.
"""

import sql_support
import support

SETUP = "CREATE DOMAIN amount AS int CONSTRAINT small CHECK (VALUE < 100); CREATE TABLE fees (fee int);"
CREATE_INDEX = "CREATE INDEX ON fees ((fee::amount));"
ALTER_DOMAIN = "ALTER DOMAIN amount DROP CONSTRAINT small; ALTER DOMAIN amount ADD CHECK (VALUE > 0);"


def reproduce(is_control):
    return sql_support.check_cases(SETUP + (ALTER_DOMAIN + CREATE_INDEX if is_control else CREATE_INDEX + ALTER_DOMAIN), [[
        ("INSERT INTO fees VALUES (200)", "INSERT 0 1"),
        ("INSERT INTO fees VALUES (-2)", "ERROR 23514"),
    ]])


support.run_reproduction(reproduce)
