"""A transaction that has run any query writes under a replaced policy function, default function or view, and commits without an error.

Severity: wrong
Trigger: rare use
Promise: src/sql/ddl/README.md, "a request takes effect only if nothing that it depends on has changed since it was computed"
Expected: as in PostgreSQL, the write uses the new definition. 40001 would also be right.
Got: a row that the policy's new function rejects is committed, and so are the values of the old default and the old view.
Cause: BuildCommitRequest() (src/coordinator/transaction/commit_request.cc:12) lists only tables and roles. A fix of
  older_transaction_fires_replaced_trigger.py that changes the trigger's table leaves these three cases.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import design_support
import support

SCHEMA = """
CREATE ROLE {role};
CREATE FUNCTION get_open_period() RETURNS int STABLE LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION get_fee() RETURNS int STABLE LANGUAGE sql AS 'SELECT 1';
CREATE VIEW rates AS SELECT 1 AS rate;
CREATE DOMAIN fee AS int;
CREATE TABLE branches (id int PRIMARY KEY);
CREATE TABLE entries (period int, amount int DEFAULT get_fee());
ALTER TABLE entries ENABLE ROW LEVEL SECURITY;
CREATE POLICY open_period ON entries USING (true) WITH CHECK (period = get_open_period());
GRANT ALL ON branches, entries, rates TO {role};
"""
# The role, the replacement, the write, and the rows that PostgreSQL stores.
CASES = [
    ("policy_writer", "CREATE OR REPLACE FUNCTION get_open_period() RETURNS int STABLE LANGUAGE sql AS 'SELECT 2'",
     "INSERT INTO entries VALUES (1, 5)", []),
    ("default_writer", "CREATE OR REPLACE FUNCTION get_fee() RETURNS int STABLE LANGUAGE sql AS 'SELECT 2'",
     "INSERT INTO entries (period) VALUES (1)", [(1, 2)]),
    ("view_writer", "CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate", "INSERT INTO entries SELECT 1, rate FROM rates", [(1, 2)]),
    ("block_writer", "CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate",
     "DO $$ DECLARE amount int := (SELECT rate FROM rates); BEGIN INSERT INTO entries VALUES (1, amount); END $$", [(1, 2)]),
    ("domain_writer", "ALTER DOMAIN fee ADD CHECK (VALUE > 0)", "INSERT INTO entries VALUES (1, 0::fee)", []),
    ("variable_writer", "ALTER DOMAIN fee ADD CHECK (VALUE > 0)", "DO $$ DECLARE amount fee := 0; BEGIN INSERT INTO entries VALUES (1, amount); END $$", []),
    ("cast_writer", "ALTER DOMAIN fee ADD CHECK (VALUE > 0)", "DO $$ DECLARE amount int := 0::fee; BEGIN INSERT INTO entries VALUES (1, amount); END $$", []),
]


def reproduce(is_control):
    violations = []
    for (role, replacement, write, expected_rows), writer, administrator in design_support.iterate_cases(CASES):
        administrator.execute(SCHEMA.format(role=role))
        writer.execute(f"SET ROLE {role}")
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        if not is_control:
            writer.execute("SELECT * FROM branches")
        administrator.execute(replacement)
        sql_state = design_support.run_statements(writer, [write, "COMMIT"])
        rows = design_support.fetch_rows(administrator, "SELECT * FROM entries")
        if rows != ([] if sql_state == "40001" else expected_rows):
            violations.append(f"{write} after {replacement}: SQLSTATE {sql_state} and the rows {rows}, expected {expected_rows} or 40001")
    return violations


support.run_reproduction(reproduce)
