"""If two parts of a statement update one row, its BEFORE trigger also fires for the update that is skipped, so its side effect is stored twice.

Severity: loss
Trigger: rare use
Promise: F6; docs/query-execution.md: if "two parts update or delete one row, only the first takes effect"
Expected: as in PostgreSQL, one update of the hold, and one release of its amount.
Got: the hold is updated once, but the trigger releases it twice, so the held amount is -10 instead of 0.
Cause: src/sql/planner/modification_nodes.cc:106 locks the row and runs the triggers before the write. The lock omits a row that the same
  command has deleted, but not one that it has updated; only the write skips that.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, held_amount int);
CREATE TABLE holds (id int PRIMARY KEY, account int, amount int, state text, is_overdue bool, is_revoked bool);
INSERT INTO accounts VALUES (1, 10);
INSERT INTO holds VALUES (1, 1, 10, 'open', true, {is_revoked});
CREATE FUNCTION release_hold() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE accounts SET held_amount = held_amount - OLD.amount WHERE id = OLD.account; RETURN NEW; END $$;
CREATE TRIGGER release_hold BEFORE UPDATE ON holds FOR EACH ROW WHEN (OLD.state = 'open') EXECUTE FUNCTION release_hold();
"""
CASES = [[
    ("""WITH expired AS (UPDATE holds SET state = 'expired' WHERE is_overdue RETURNING id),
             canceled AS (UPDATE holds SET state = 'canceled' WHERE is_revoked RETURNING id)
        SELECT (SELECT count(*) FROM expired) + (SELECT count(*) FROM canceled)""", ["1"]),
    ("SELECT held_amount FROM accounts", ["0"]),
], [
    ("UPDATE holds SET state = 'open'; UPDATE accounts SET held_amount = 10", "UPDATE 1"),
    ("CREATE TRIGGER release_deleted BEFORE DELETE ON holds FOR EACH ROW EXECUTE FUNCTION release_hold()", "CREATE TRIGGER"),
    ("""WITH expired AS (UPDATE holds SET state = 'expired' WHERE is_overdue RETURNING id)
        DELETE FROM holds WHERE is_revoked AND id IN (SELECT id FROM expired)""", "DELETE 0"),
    ("SELECT held_amount FROM accounts", ["0"]),
]]

support.run_reproduction(lambda is_control: sql_support.check_cases(SCHEMA.format(is_revoked=not is_control), CASES))
