"""A revoked EXECUTE on an extension's function is not enforced in a policy, default, check, domain, index or trigger condition.

Severity: security
Trigger: rare use
Promise: S7
Expected: 42501, as in PostgreSQL 15, for each statement that evaluates such a call, and for public.gen_random_uuid().
Got: the statements succeed.
Cause: the binder checked only the calls in a statement's own text, and gen_random_uuid() had no grants.
"""

import support
from sql_support import check_cases

SETUP = """
CREATE EXTENSION pgcrypto;
CREATE ROLE customer;
CREATE DOMAIN token AS text CHECK (digest(VALUE, 'md5') <> '');
CREATE TABLE with_policy (id int PRIMARY KEY, body text);
CREATE TABLE with_write_policy (LIKE with_policy INCLUDING ALL);
CREATE TABLE with_default (id int PRIMARY KEY, body text DEFAULT gen_salt('md5'));
CREATE TABLE with_generation (id int PRIMARY KEY, body text, note text, hash bytea GENERATED ALWAYS AS (digest(body, 'md5')) STORED);
CREATE TABLE with_check (id int PRIMARY KEY, body text CHECK (digest(body, 'md5') <> ''));
CREATE TABLE with_domain (id int PRIMARY KEY, body token, note text);
CREATE TABLE with_index (id int PRIMARY KEY, body text, note text);
CREATE INDEX ON with_index (digest(body, 'md5'));
CREATE TABLE with_trigger (LIKE with_policy INCLUDING ALL);
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
CREATE TRIGGER audit AFTER DELETE ON with_trigger FOR EACH ROW WHEN (digest(OLD.body, 'md5') <> '') EXECUTE FUNCTION keep_row();
ALTER TABLE with_policy ENABLE ROW LEVEL SECURITY;
CREATE POLICY hashed ON with_policy USING (digest(body, 'md5') <> '');
ALTER TABLE with_write_policy ENABLE ROW LEVEL SECURITY;
CREATE POLICY hashed ON with_write_policy USING (true) WITH CHECK (digest(body, 'md5') <> '');
CREATE FUNCTION cast_token(body text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN body::token; END';
CREATE FUNCTION assign_token(body text) RETURNS text LANGUAGE plpgsql AS 'DECLARE result token := body; BEGIN RETURN result; END';
CREATE FUNCTION get_salt(salt text DEFAULT gen_salt('md5')) RETURNS text LANGUAGE sql AS 'SELECT salt';
CREATE FUNCTION add_row() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO with_default VALUES (9) RETURNING id';
GRANT ALL ON ALL TABLES IN SCHEMA public TO customer;
GRANT EXECUTE ON FUNCTION cast_token, assign_token, get_salt, add_row TO customer;
""" + "".join(f"INSERT INTO with_{kind} (id, body) VALUES (1, 'a');"
              for kind in ["policy", "write_policy", "default", "generation", "check", "domain", "index", "trigger"])
# The statements that need the privilege, and their results with it.
CALLS = [
    ("SELECT id FROM with_policy", ["1"]),
    ("SELECT (SELECT id FROM with_policy)", ["1"]),
    ("UPDATE with_write_policy SET body = 'b'", "UPDATE 1"),
    ("UPDATE with_default SET body = DEFAULT", "UPDATE 1"),
    ("INSERT INTO with_default VALUES (2)", "INSERT 0 1"),
    *((f"INSERT INTO with_{kind} (id, body) VALUES (2, 'b')", "INSERT 0 1") for kind in ["write_policy", "generation", "check", "domain", "index"]),
    *((f"UPDATE with_{kind} SET body = 'c' WHERE id = 1", "UPDATE 1") for kind in ["generation", "check", "domain", "index"]),
    ("DELETE FROM with_trigger", "DELETE 1"),
    ("SELECT body::token FROM with_check WHERE id = 1", ["c"]),
    ("SELECT cast_token('a')", ["a"]),
    ("SELECT assign_token('a')", ["a"]),
    ("SELECT get_salt() IS NULL", ["f"]),
    ("SELECT public.gen_random_uuid() IS NULL", ["f"]),
]
OTHER_STATEMENTS = [
    ("SELECT gen_random_uuid() IS NULL", ["f"]),
    ("SELECT add_row()", ["9"]),
    ("SELECT count(*) > 0 FROM with_write_policy", ["t"]),
    ("INSERT INTO with_default VALUES (3, 'c')", "INSERT 0 1"),
    *((f"UPDATE with_{kind} SET note = 'b' WHERE id = 1", "UPDATE 1") for kind in ["generation", "domain", "index"]),
    *((f"DELETE FROM with_{kind} WHERE id = 1", "DELETE 1") for kind in ["check", "index"]),
    ("INSERT INTO with_trigger VALUES (2, 'b')", "INSERT 0 1"),
]


def reproduce(is_control):
    revocation = "" if is_control else "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC;"
    calls = CALLS if is_control else [(statement, "ERROR 42501") for statement, _ in CALLS]
    return check_cases(f"{SETUP}{revocation} SET ROLE customer", [calls, OTHER_STATEMENTS])


support.run_reproduction(reproduce)
