"""GRANT, DROP and regprocedure take a user's function that a built-in function hides, and a call ignores an earlier uuid_generate_v4().

Severity: wrong
Trigger: rare use
Promise: docs/sql.md: names and privileges of functions work as in PostgreSQL.
Expected: as in PostgreSQL 15, a name denotes the first function with that signature in search_path, which starts with pg_catalog.
Got: the user's function is granted, dropped or called. pg_function_is_visible() is false for one that comes first.
Cause: only ResolveRoutineCall() knew the position of built-in functions in search_path, and it missed the alias uuid_generate_v4().
Control: the user's schema comes first, and the script tests no visibility.
"""

import support
from sql_support import check_cases

SETUP = """
CREATE ROLE app; CREATE SCHEMA extensions;
CREATE EXTENSION pgcrypto SCHEMA extensions; CREATE EXTENSION "uuid-ossp" SCHEMA extensions;
CREATE FUNCTION digest(text, text) RETURNS bytea LANGUAGE sql AS 'SELECT NULL::bytea';
CREATE FUNCTION uuid_generate_v4() RETURNS uuid LANGUAGE sql AS 'SELECT NULL::uuid';
CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS 'SELECT $1';
REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public, extensions FROM PUBLIC;
"""
GRANT = """GRANT EXECUTE ON FUNCTION digest(text, text) TO app;
SELECT has_function_privilege('app', 'public.digest(text, text)', 'EXECUTE'), has_function_privilege('app', 'extensions.digest(text, text)', 'EXECUTE')"""
DROP = """DO $$BEGIN DROP FUNCTION lower(text); EXCEPTION WHEN OTHERS THEN END$$;
SELECT count(*) FROM pg_proc WHERE proname = 'lower' AND pronamespace = 'public'::regnamespace"""
VISIBILITY = "SELECT pg_function_is_visible('public.digest(text, text)'::regprocedure), pg_function_is_visible('extensions.digest(text, text)'::regprocedure)"


def reproduce(is_control):
    search_path = "public, extensions, pg_catalog" if is_control else "extensions, public"
    cases = [[(GRANT, ["t|f" if is_control else "f|t"]), (DROP, ["0" if is_control else "1"]),
              ("SELECT uuid_generate_v4() IS NULL", ["t" if is_control else "f"])]]
    if not is_control:
        cases.append([(VISIBILITY, ["f|t"]), (f"SET search_path = public, extensions; {VISIBILITY}", ["t|f"])])
    return check_cases(f"{SETUP} SET search_path = {search_path}", cases)


support.run_reproduction(reproduce)
