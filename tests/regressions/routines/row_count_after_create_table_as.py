"""GET DIAGNOSTICS gives ROW_COUNT 0 after a CREATE TABLE AS that has copied rows, so an archiving job takes a filled table for an empty one.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: F1; docs/functions.md lists GET DIAGNOSTICS and EXECUTE as supported
Expected: as in PostgreSQL, the number of copied rows, which a client also gets in the command tag. After a CALL, 0.
Got: 0 after CREATE TABLE AS, also through EXECUTE, and 1 after a CALL of a procedure without output parameters.
Cause: src/coordinator/session/routine/routine_frame.cc:335 (ReadResult) takes the count only from the rows of a query's portal, and DDL has none.
  For a CALL it counts the one row of the call's plan.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE entries (id int PRIMARY KEY);
CREATE TABLE existing_archive (id int);
INSERT INTO entries SELECT generate_series(1, 4);
CREATE PROCEDURE do_nothing() LANGUAGE plpgsql AS 'BEGIN END';
CREATE FUNCTION get_row_count(command text) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE result bigint;
BEGIN EXECUTE command; GET DIAGNOSTICS result = ROW_COUNT; RETURN result; END $$;
"""
CASES = [[("SELECT get_row_count('CREATE TABLE archive AS SELECT * FROM entries')", ["4"])],
         [("SELECT get_row_count('CALL do_nothing()')", ["0"])]]
CONTROL_CASES = [[("SELECT get_row_count('INSERT INTO existing_archive SELECT * FROM entries')", ["4"])]]

support.run_reproduction(lambda is_control: sql_support.check_cases(SCHEMA, CONTROL_CASES if is_control else CASES))
