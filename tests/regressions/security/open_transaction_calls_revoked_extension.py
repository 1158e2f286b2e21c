"""An open transaction calls an extension's function in a write or a routine after its EXECUTE has been revoked.

Severity: security
Trigger: rare use
Promise: S7; sql.md: "A query ... needs its privileges both in the transaction's snapshot and when it runs."
Expected: 42501 or 40001, so that no result is returned and no write commits. PostgreSQL 15 refuses the writes, but can miss the REVOKE in the other cases.
Got: the result, and a commit.
Cause: a routine's simple expression was bound only in the snapshot's catalog, and a commit did not depend on the extension's schema.
"""

import support
from ddl_support import execute_each, open_sessions, try_execute

SETUP = """
CREATE EXTENSION pgcrypto;
CREATE ROLE customer;
CREATE TABLE tokens (id int, hash bytea DEFAULT digest('b', 'md5'));
GRANT INSERT ON tokens TO customer;
CREATE FUNCTION get_hash(body text) RETURNS bytea LANGUAGE plpgsql AS $$BEGIN RETURN digest(body, 'md5'); END$$;
CREATE FUNCTION get_stable_hash(body text) RETURNS bytea STABLE LANGUAGE sql AS $$SELECT digest(body, 'md5')$$"""
CASES = [["SELECT get_hash('a')"], ["SELECT get_stable_hash('a')"], ["DO $$BEGIN PERFORM 1; ASSERT digest('a', 'md5') <> ''; END$$"],
         ["INSERT INTO tokens VALUES (1, digest('a', 'md5'))", "COMMIT"], ["INSERT INTO tokens VALUES (1)", "COMMIT"]]


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, owner, tenant):
        owner.execute(SETUP)
        tenant.execute("SET ROLE customer")
        for level in ["REPEATABLE READ", "READ COMMITTED"]:
            for statements in CASES:
                owner.execute("GRANT EXECUTE ON FUNCTION digest(text, text) TO PUBLIC")
                execute_each(tenant, statements[0])
                steps = [(tenant, f"BEGIN ISOLATION LEVEL {level}", "SELECT 1"), (owner, "REVOKE EXECUTE ON FUNCTION digest(text, text) FROM PUBLIC")]
                for step in reversed(steps) if is_control else steps:
                    execute_each(*step)
                if (code := try_execute(tenant, *statements)) not in ("42501", "40001"):
                    violations.append(f"at {level}, {statements} gave {code or 'no error'} after the REVOKE")
                tenant.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
