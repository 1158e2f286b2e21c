"""ON CONFLICT gives 42P10 for a unique index whose key or predicate calls an IMMUTABLE wrapper of to_char(date, ...).

Severity: promise
Trigger: plain use
Promise: an index can call "an IMMUTABLE function that returns one expression over built-in functions" (docs/applications.md)
Expected: the index is the arbiter, as in PostgreSQL 15, and as with a wrapper of to_char(timestamp, ...) (the control).
Got: 42P10, "there is no unique or exclusion constraint matching the ON CONFLICT specification".
Cause: MakeSessionIndependent() (src/sql/ddl/inlined_index_expression.cc) stores the body with a cast to timestamp. InferArbiters()
  (src/sql/binder/bind_insert.cc) inlines it with the cast to timestamptz, so the expressions differ.
Repeats: every run.
"""

import operator_support
import support


def reproduce(is_control):
    day_type = "timestamp" if is_control else "date"
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            f"CREATE FUNCTION format_month(day {day_type}) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT to_char(day, 'YYYY-MM') $$"])
        for table, target in [("by_key", "(customer, format_month(day))"), ("by_predicate", "(customer) WHERE format_month(day) = '2026-01'")]:
            operator_support.run_statements(url, [f"CREATE TABLE {table} (id int PRIMARY KEY, customer int, day {day_type})",
                                                  f"CREATE UNIQUE INDEX ON {table} {target}",
                                                  f"INSERT INTO {table} VALUES (1, 7, '2026-01-05')"])
            outcome = operator_support.fetch_outcome(
                url, f"INSERT INTO {table} VALUES (2, 7, '2026-01-06') ON CONFLICT {target} DO UPDATE SET day = excluded.day RETURNING id")
            if outcome != [(1,)]:
                violations.append(f"ON CONFLICT {target} gives {outcome}; expected [(1,)]")
    return violations


support.run_reproduction(reproduce)
