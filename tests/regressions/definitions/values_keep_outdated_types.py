"""A routine's rows, arrays, loops and results keep the columns and labels from before DDL, and are read as the new ones.

Severity: loss
Trigger: rare use
Promise: docs/functions.md lists %ROWTYPE, FOR and FOREACH as supported; D17
Expected: each value stays with its column, and each enum value has the current text of its label.
Got: the values of other columns, and labels that no longer exist.
Cause: variables, arguments and buffered rows were never converted when the catalog changed during a call.
"""

import design_support
import isolation_support
import support

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'closed');
CREATE TABLE accounts (id int PRIMARY KEY, branch int, balance int, credit_limit int);
INSERT INTO accounts VALUES (1, 7, 100, 5000), (2, 8, 200, 6000);
CREATE TABLE results (amount numeric, state state);
CREATE PROCEDURE drop_branch() LANGUAGE plpgsql AS 'BEGIN ALTER TABLE accounts DROP COLUMN IF EXISTS branch; END';
CREATE FUNCTION rename_label() RETURNS int LANGUAGE plpgsql AS $$
BEGIN IF 'open' = ANY (enum_range(NULL::state)::text[]) THEN ALTER TYPE state RENAME VALUE 'open' TO 'active'; END IF; RETURN 1; END $$;
CREATE FUNCTION add_result(value state, amount int) RETURNS void LANGUAGE sql AS 'INSERT INTO results VALUES (amount, value)';
CREATE FUNCTION add_balance(account accounts) RETURNS void LANGUAGE sql AS 'INSERT INTO results VALUES (account.balance)';
"""
ROW = "DECLARE account accounts%ROWTYPE; BEGIN"
FETCH = "SELECT * INTO account FROM accounts WHERE id = 1;"
STORE = "INSERT INTO results VALUES (account.balance);"
# A DO block, and the rows of `results`.
OWN_DDL_CASES = [
    (f"{ROW} FOR account IN SELECT * FROM accounts LOOP CALL drop_branch(); {STORE} END LOOP; END", ["100", "200"]),
    (f"{ROW} {FETCH} CALL drop_branch(); PERFORM add_balance(account); INSERT INTO results VALUES (account.branch); END", ["100", "7"]),
    (f"""{ROW} {FETCH} CALL drop_branch(); ALTER TABLE accounts ADD COLUMN fee int; account.id := 3; INSERT INTO accounts VALUES (account.*);
         INSERT INTO results SELECT balance FROM accounts WHERE id = 3; END""", ["100"]),
    (f"""{ROW} {FETCH} BEGIN ALTER TABLE accounts DROP COLUMN balance; RAISE 'failed'; EXCEPTION WHEN raise_exception THEN END;
         PERFORM add_balance(account); END""", ["100"]),
    (f"""{ROW} CREATE TABLE copies AS SELECT id, balance, credit_limit, branch FROM accounts; DROP TABLE accounts CASCADE;
         ALTER TABLE copies RENAME TO accounts; {FETCH} {STORE} END""", ["100"]),
    (f"""{ROW} {FETCH} ALTER TABLE accounts ALTER balance TYPE numeric(10, 1); account.balance := account.balance + 0.5; {STORE} END""", ["100.5"]),
    (f"{ROW} {FETCH} ALTER TABLE accounts RENAME balance TO amount; account.amount := 1; {STORE} END", ["1"]),
    (f"""{ROW} {FETCH} CREATE PROCEDURE replace_accounts(INOUT account accounts) LANGUAGE plpgsql AS
         'BEGIN ALTER TABLE accounts ADD COLUMN fee int; account.balance := 1; END'; CALL replace_accounts(account); {STORE} END""", ["1"]),
    (f"""{ROW} {FETCH} CREATE PROCEDURE shrink_accounts(INOUT account accounts) LANGUAGE plpgsql AS 'BEGIN CALL drop_branch(); account.id := 1; END';
         BEGIN CALL shrink_accounts(account); EXCEPTION WHEN datatype_mismatch THEN END; {STORE} END""", ["100"]),
    ("""DECLARE value state; BEGIN FOREACH value IN ARRAY '{open,open}'::state[] LOOP
        PERFORM rename_label(); INSERT INTO results VALUES (1, value); END LOOP; END""", ["1 active"] * 2),
    ("""DECLARE entry record; BEGIN FOR entry IN SELECT 'open'::state AS state FROM accounts LOOP
        PERFORM rename_label(); INSERT INTO results VALUES (1, entry.state); END LOOP; END""", ["1 active"] * 2),
    ("BEGIN PERFORM add_result('open', rename_label()); END", ["1 active"]),
    ("BEGIN EXECUTE 'SELECT rename_label(); INSERT INTO results VALUES (1, $1)' USING 'open'::state; END", ["1 active"]),
]
WAIT = "PERFORM pg_advisory_xact_lock(1);"
# The migration, a statement at READ COMMITTED that waits for it, and the rows of `results`.
CONCURRENT_CASES = [
    ("CALL drop_branch()", f"DO $$ {ROW} FOR account IN SELECT * FROM accounts LOOP {WAIT} PERFORM add_balance(account); END LOOP; END $$", ["100", "200"]),
    ("CALL drop_branch(); ALTER TABLE accounts ADD COLUMN fee int",
     f"""DO $$ {ROW} {FETCH} account.id := 3; INSERT INTO accounts VALUES (account.*);
         INSERT INTO results SELECT balance FROM accounts WHERE id = 3; END $$""", ["100"]),
    ("SELECT rename_label()", "DO $$ DECLARE labels state[] := '{open}'; BEGIN INSERT INTO results VALUES (1, labels[1]); END $$", ["1 active"]),
]


def reproduce(is_control):
    violations = []
    cases = [(None, f"DO $$ {body} $$", rows) for body, rows in OWN_DDL_CASES] + CONCURRENT_CASES
    for (migration, statement, expected_rows), session, migrator in design_support.iterate_cases(cases[1:2] if is_control else cases):
        session.execute(SCHEMA)
        if is_control:
            statement = statement.replace("CALL drop_branch();", "")
        if migration is None:
            error = design_support.run_statements(session, [statement])
        else:
            error = isolation_support.run_beside_holder(
                migrator, f"SELECT pg_advisory_xact_lock(1); {migration}",
                lambda: design_support.run_statements(session, ["BEGIN ISOLATION LEVEL READ COMMITTED", statement, "COMMIT"]), commits_first=False)
        rows = sorted(text for text, in session.execute("SELECT concat_ws(' ', amount, state) FROM results"))
        if error or rows != expected_rows:
            violations.append(f"{' '.join(statement.split())} gave {error or 'no error'} and stored {rows}, expected {expected_rows}")
    return violations


support.run_reproduction(reproduce)
