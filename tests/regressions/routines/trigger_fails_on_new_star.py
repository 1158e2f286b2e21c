"""Each write fails with 42P01 if its trigger has to_jsonb(NEW.*), row_to_json(OLD.*) or NEW.* IS DISTINCT FROM OLD.*, as audit triggers do.

Severity: promise
Trigger: plain use
Promise: F1, F6; docs/sql.md: a supported statement gives PostgreSQL's result, and "anything else fails with 0A000"
Expected: as in PostgreSQL, NEW.* within an expression is the whole record. So is r.* for any record variable or row parameter.
Got: CREATE FUNCTION and CREATE TRIGGER succeed, and each write gives 42P01, 'missing FROM-clause entry for table "new"'.
  WHEN OTHERS catches that code, so a trigger that guards its audit insertion silently stores no audit row.
Cause: src/sql/binder/bind_expression.cc:127 resolves name.* only as a range of the FROM clause. Only a select list, VALUES and ROW()
  call ExpandVariable().
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE cards (id int PRIMARY KEY);
CREATE TABLE audit_log (id int PRIMARY KEY, content text);
INSERT INTO accounts VALUES (2, 0), (3, 0);
CREATE FUNCTION audit_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP = 'INSERT' THEN
        INSERT INTO audit_log VALUES (NEW.id, to_jsonb(NEW.*));
    ELSIF TG_OP = 'DELETE' THEN
        INSERT INTO audit_log VALUES (OLD.id, row_to_json(OLD.*));
    ELSIF NEW.* IS DISTINCT FROM OLD.* THEN
        INSERT INTO audit_log VALUES (NEW.id, NEW.*::text);
    END IF;
    RETURN NULL;
END $$;
CREATE FUNCTION try_audit_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_log VALUES (NEW.id, to_jsonb(NEW.*));
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION audit_change();
CREATE TRIGGER audit AFTER INSERT ON cards FOR EACH ROW EXECUTE FUNCTION try_audit_change();
"""
CASES = [
    [("INSERT INTO accounts VALUES (1, 5)", "INSERT 0 1"), ("SELECT content FROM audit_log WHERE id = 1", ['{"id": 1, "balance": 5}'])],
    [("UPDATE accounts SET balance = 7 WHERE id = 2", "UPDATE 1"), ("SELECT content FROM audit_log WHERE id = 2", ["(2,7)"])],
    [("DELETE FROM accounts WHERE id = 3", "DELETE 1"), ("SELECT content FROM audit_log WHERE id = 3", ['{"id":3,"balance":0}'])],
    [("INSERT INTO cards VALUES (4)", "INSERT 0 1"), ("SELECT content FROM audit_log WHERE id = 4", ['{"id": 4}'])],
]
CONFLICT_CASE = [("""CREATE FUNCTION get_account() RETURNS text LANGUAGE plpgsql AS $$
    #variable_conflict use_variable
    DECLARE account accounts := (8, 9); copied accounts;
    BEGIN
        SELECT account.* INTO copied FROM accounts account;
        RETURN copied || (SELECT row_to_json(account.*)::text FROM accounts account LIMIT 1);
    END $$""", "CREATE FUNCTION"), ("SELECT get_account()", ['(8,9){"id":8,"balance":9}'])]

support.run_reproduction(lambda is_control: sql_support.check_cases(SCHEMA.replace(".*", ""), CASES) if is_control
                         else sql_support.check_cases(SCHEMA, [*CASES, CONFLICT_CASE]))
