"""An error that RAISE gave a code such as 40001 escapes the outer handlers once an inner handler has raised it again with a bare RAISE.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: F3; docs/functions.md: a handler never catches the classes 08, 28, 40, 53, 57, 58, 72 and XX, "unless RAISE has given the code"
Expected: as in PostgreSQL, the outer handler catches it.
Got: the call fails. With 40001, the usual code of a failed optimistic check, it is first retried for 20 s.
Cause: src/coordinator/session/routine/routine_frame.cc:355 clears raised_code_ when the inner handler is chosen, and the bare RAISE in
  src/sql/routine/interpreter.cc:355 does not call RecordRaise().
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE FUNCTION post_payment(code text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'payment refused' USING ERRCODE = code;
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'post_payment failed: %', SQLERRM;
    RAISE;
END $$;
CREATE FUNCTION try_payment(code text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    PERFORM post_payment(code);
    RETURN 'posted';
EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
END $$;
SET statement_timeout = '3s';
"""


def reproduce(is_control):
    codes = ["P0001", "23514"] if is_control else ["40001", "28P01", "53400"]
    return sql_support.check_cases(SCHEMA, [[(f"SELECT try_payment('{code}')", [code])] for code in codes])


support.run_reproduction(reproduce)
