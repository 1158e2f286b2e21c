"""After a default's function has been made VOLATILE, UPDATE ... SET column = DEFAULT still calls it once, and stores one value in all rows.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: F1; docs/functions.md supports CREATE OR REPLACE, ALTER FUNCTION, VOLATILE, and calls in the defaults of columns
Expected: as in PostgreSQL, and as with a default that was set after the change, each row gets its own reference.
Got: all rows get the same one, with UPDATE and with MERGE.
Cause: src/sql/catalog/routine_calls.cc:45 (MakeRoutineCall) stores the volatility in the default's expression, and StoreRoutine()
  (src/sql/ddl/routines.cc) does not rebind the defaults. ExtractSessionValues() then evaluates the call once for the statement.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE FUNCTION make_reference() RETURNS text LANGUAGE sql {volatility} AS 'SELECT gen_random_uuid()::text';
CREATE TABLE payments (id int PRIMARY KEY, reference text DEFAULT make_reference());
INSERT INTO payments SELECT g, NULL FROM generate_series(1, 5) g;
"""
COUNT_REFERENCES = ("SELECT count(DISTINCT reference) FROM payments", ["5"])
CASES = [
    [("ALTER FUNCTION make_reference() VOLATILE", "ALTER FUNCTION"), ("UPDATE payments SET reference = DEFAULT", "UPDATE 5"), COUNT_REFERENCES],
    [("MERGE INTO payments USING generate_series(1, 5) g ON id = g WHEN MATCHED THEN UPDATE SET reference = DEFAULT", "MERGE 5"), COUNT_REFERENCES],
]

support.run_reproduction(lambda is_control: sql_support.check_cases(SCHEMA.format(volatility="VOLATILE" if is_control else "STABLE"), CASES))
