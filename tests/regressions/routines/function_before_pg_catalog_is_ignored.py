"""A function does not override the built-in one with its signature, although the search path names its schema before pg_catalog.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: the user's function, as in PostgreSQL 15 (5.9.5), for example for a test's replacement of now().
Got: the result of the built-in function.
Cause: FindBuiltInIndex() (src/sql/binder/bind_routine.cc) always put the built-in functions first.
"""

import support
from sql_support import check_cases

SETUP = """
CREATE SCHEMA overrides;
CREATE FUNCTION overrides.lower(text) RETURNS text LANGUAGE sql AS $$SELECT 'override'$$;
CREATE FUNCTION overrides.now() RETURNS timestamptz LANGUAGE sql AS $$SELECT '2001-01-01Z'::timestamptz$$"""
QUERY = "SELECT lower('A'), pg_catalog.lower('A'), now() < '2002-01-01Z'"
BUILT_IN_CASES = [[(f"SET search_path = {path}; {QUERY}", ["a|a|f"])] for path in ["overrides", "pg_catalog, overrides", "public, pg_catalog, overrides"]]
OVERRIDE_CASES = [[(f"SET search_path = overrides, pg_catalog; {QUERY}", ["override|a|t"]),
                   ("CREATE VIEW public.results AS SELECT lower('A') AS own, pg_catalog.lower('A') AS built_in", "CREATE VIEW"),
                   ("RESET search_path; TABLE results", ["override|a"])]]

support.run_reproduction(lambda is_control: check_cases(SETUP, BUILT_IN_CASES + ([] if is_control else OVERRIDE_CASES)))
