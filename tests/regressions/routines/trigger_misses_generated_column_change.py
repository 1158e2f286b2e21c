"""A trigger UPDATE OF a generated column does not fire if a BEFORE trigger changes that column's input.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: as in PostgreSQL 15, it fires for each update of a table that has a BEFORE UPDATE row trigger.
Got: the generated value changes, and the audit table gets no row.
Cause: ListTriggers() (src/sql/catalog/triggers.cc) considered only the statement's assignments.
"""

import support
from sql_support import check_cases

SETUP = """
CREATE TABLE prices (id int PRIMARY KEY, net int, note text, gross int GENERATED ALWAYS AS (net * 2) STORED);
CREATE TABLE audit (level text);
INSERT INTO prices VALUES (1, 1);
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_LEVEL); RETURN NEW; END';
CREATE FUNCTION raise_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.net = NEW.net + 1; RETURN NEW; END';
CREATE TRIGGER log_row AFTER UPDATE OF gross ON prices FOR EACH ROW EXECUTE FUNCTION log_change();
CREATE TRIGGER log_statement AFTER UPDATE OF gross ON prices EXECUTE FUNCTION log_change();
"""
BEFORE_TRIGGER = "CREATE TRIGGER raise_price BEFORE UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION raise_price()"
UPDATES = ["UPDATE prices SET note = 'a'", "INSERT INTO prices VALUES (1) ON CONFLICT (id) DO UPDATE SET note = 'b'"]

support.run_reproduction(lambda is_control: check_cases(SETUP + ("" if is_control else BEFORE_TRIGGER), [
    [(f"DELETE FROM audit; {update}; SELECT * FROM audit ORDER BY 1", [] if is_control else ["ROW", "STATEMENT"])] for update in UPDATES]))
