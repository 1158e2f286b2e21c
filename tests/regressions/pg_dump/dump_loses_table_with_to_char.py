"""Loaded into PostgreSQL, a pg_dump lacks a table whose generated column uses to_char() or casts a date to text.

Severity: promise (the copy lacks the table and its rows; psql prints errors and exits with 0)
Trigger: plain use
Promise: C3, D12
Expected: either the definitions give 42P17, as in PostgreSQL, or their dump loads there.
Got: they are accepted, and PostgreSQL refuses their dump with 42P17, "generation expression is not immutable".
Cause: BindRowExpression() (src/sql/ddl/constraints.cc) takes every function without kUsesSettings for immutable. PostgreSQL 15 also
  refuses to_char(), to_date(), to_number(), convert_to(), date_trunc() with a zone, and the text of a date, a timestamp, an interval,
  an enum or an array.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operations_support
import operator_support
import support

EXPRESSIONS = ["to_char(created, 'YYYY-MM')", "created::date::text || '/' || id", "to_date(code, 'YYYYMMDD') > created"]


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        queries = []
        for index, expression in enumerate(["code || id::text"] if is_control else EXPRESSIONS):
            outcome = operator_support.fetch_outcome(cluster.urls[0], (
                "SET check_function_bodies = off;"
                f"CREATE TABLE orders_{index} (id int, created timestamp, code text, label text GENERATED ALWAYS AS ({expression}) STORED);"
                f"INSERT INTO orders_{index} VALUES (1, '2024-03-01', '20240301')"))
            if outcome == []:
                queries.append(f"TABLE orders_{index}")
            elif not outcome.startswith("42P17"):
                raise RuntimeError(f"the generated column {expression} gave {outcome}; expected success or 42P17")
        violations = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        for query in queries:
            expected, actual = (operator_support.fetch_outcome(url, query) for url in (cluster.urls[0], target_url))
            if actual != expected:
                violations.append(f"in PostgreSQL, {query} returns {actual}; expected {expected}")
    return violations


support.run_reproduction(reproduce)
