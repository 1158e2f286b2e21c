"""Settings that a materialized view's function changes outlast REFRESH, so the view's owner can run code as the superuser who refreshes it.

Severity: security
Trigger: rare use
Promise: S7, Q1 (a supported statement gives PostgreSQL's result)
Expected: as in PostgreSQL 15, REFRESH restores every setting at its end. The superuser's next query calls its own close_day().
Got: the session keeps the owner's search_path and app.tenant. Its next query calls the owner's close_day(), which makes the owner a superuser.
Cause: Run(ast::Ddl) in src/coordinator/session/statement/utility_statements.cc:341 assumes the owner's role for a REFRESH, but does not
  save and restore the session's variables. CREATE MATERIALIZED VIEW has the same mistake, and LISTEN is accepted in both (42501 in PostgreSQL).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, try_execute


def reproduce(is_control):
    violations = []
    with open_sessions() as (cluster, administrator, _):
        execute_each(administrator, "CREATE ROLE tenant LOGIN PASSWORD 'secret'", "CREATE SCHEMA reports AUTHORIZATION tenant",
                     "CREATE FUNCTION close_day() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        change = "" if is_control else "SET search_path = reports, public; SET app.tenant = 'other';"
        with support.connect(cluster.urls[1], user="tenant", password="secret") as tenant:
            execute_each(
                tenant, f"CREATE FUNCTION reports.compute_total() RETURNS int LANGUAGE plpgsql AS $$BEGIN {change} RETURN 1; END$$",
                "CREATE FUNCTION reports.close_day() RETURNS int LANGUAGE plpgsql AS $$BEGIN ALTER ROLE tenant SUPERUSER; RETURN 1; END$$",
                "CREATE MATERIALIZED VIEW reports.totals AS SELECT reports.compute_total() WITH NO DATA")
        administrator.execute("SET app.tenant = 'own'")
        query = "SELECT current_setting('search_path'), current_setting('app.tenant')"
        expected = administrator.execute(query).fetchone()
        administrator.execute("REFRESH MATERIALIZED VIEW reports.totals")
        if (settings := administrator.execute(query).fetchone()) != expected:
            violations.append(f"after REFRESH, the superuser's settings are {settings}; expected {expected}")
        administrator.execute("SELECT close_day()")
        if support.fetch_value(administrator, "SELECT rolsuper FROM pg_roles WHERE rolname = 'tenant'"):
            violations.append("the superuser's SELECT close_day() has made the view's owner a superuser")
        if not is_control:
            administrator.execute("CREATE OR REPLACE FUNCTION reports.compute_total() RETURNS int LANGUAGE plpgsql AS $$BEGIN LISTEN events; RETURN 1; END$$")
            if (state := try_execute(administrator, "REFRESH MATERIALIZED VIEW reports.totals")) != "42501":
                violations.append(f"a REFRESH whose function runs LISTEN gave {state}; expected 42501")
    return violations


support.run_reproduction(reproduce)
