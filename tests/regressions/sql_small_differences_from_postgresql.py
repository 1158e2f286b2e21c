"""Twelve uncommon statements give another result or SQLSTATE than PostgreSQL. Each case is independent of the others.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q9, Q11, D11
Expected: the results in CASES.
Got: a different result in each case.
Cause: in the order of CASES, below src/sql: planner/row_changes.cc:170 (a cascade ignores a new scale); planner/query_nodes.cc:295
  (an unread volatile subquery is dropped); binder/bind_grouping.cc:93 (volatile keys are merged); parser/convert_query.cc:82, 214
  (subquery keys match only whole outputs before a star); expression/coercion.cc:151; expression/resolver.cc:217 (IN converts
  columns too); binder/bind_common_table.cc:236 (one type for a UNION chain); parser/convert_expression.cc:297 (nested
  subscripts); types/comparison.cc:89; planner/plan_builder.cc:97 (cached in a recursion); functions/datetime_formatting.cc (a guess).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE rates (rate numeric PRIMARY KEY);
CREATE TABLE loans (id int PRIMARY KEY, rate numeric REFERENCES rates ON UPDATE CASCADE, narrow real, wide float8);
INSERT INTO rates VALUES (1.0);
INSERT INTO loans VALUES (1, 1.0, 0.1, 7), (2, 1.0, 0.5, 7);
CREATE SEQUENCE numbers;
"""
CASES = [
    [
        ("UPDATE rates SET rate = 1.000", "UPDATE 1"),
        ("SELECT rate FROM loans", ["1.000", "1.000"]),
    ],
    [
        ("SELECT count(*) FROM (SELECT (SELECT nextval('numbers') WHERE id > 0) FROM loans) drawn", ["2"]),
        ("SELECT nextval('numbers')", ["3"]),
    ],
    [
        ("SELECT count(*) FROM (SELECT random() AS x, random() AS y FROM loans GROUP BY 1, 2) drawn WHERE x = y", ["0"]),
    ],
    [
        ("SELECT (SELECT -id) + 1 FROM (SELECT id FROM loans) source GROUP BY (SELECT -id) ORDER BY 1", ["-1", "0"]),
    ],
    [
        ("SELECT DISTINCT *, (SELECT -id) FROM (SELECT id FROM loans) source ORDER BY (SELECT -id)", ["2|-2", "1|-1"]),
    ],
    [
        ("SET TimeZone = 'UTC'", "SET"),
        ("PREPARE new_year AS SELECT timestamptz '2024-01-01 00:00'", "PREPARE"),
        ("SET TimeZone = 'Asia/Tokyo'", "SET"),
        ("EXECUTE new_year", ["2024-01-01 09:00:00+09"]),
    ],
    [
        ("SELECT id FROM loans WHERE narrow IN ('0.1', wide)", ["1"]),
    ],
    [
        ("SELECT 0.1::real UNION ALL SELECT 0.1 UNION ALL SELECT 0.1::float8 ORDER BY 1",
         ["0.1", "0.10000000149011612", "0.10000000149011612"]),
    ],
    [
        ("SELECT (ARRAY[1, 2, 3])[2:3][1]", ["{}"]),
    ],
    [
        ("SELECT (id, id) FROM loans EXCEPT SELECT (id, id::numeric) FROM loans", "ERROR 42804"),
    ],
    [
        ("WITH RECURSIVE steps (step, number) AS (SELECT 1, 0::bigint UNION ALL SELECT step + 1, drawn.number FROM steps, "
         "(SELECT nextval('numbers') AS number) drawn WHERE step < 5) SELECT count(DISTINCT number) FROM steps",
         ["5"]),
    ],
    [
        ("SELECT to_char(interval '1 hour', 'Q')", [""]),
    ],
]
CONTROL_CASES = [
    [
        ("UPDATE rates SET rate = 2.000", "UPDATE 1"),
        ("SELECT rate FROM loans", ["2.000", "2.000"]),
    ],
    [
        ("SELECT id FROM loans WHERE narrow IN ('0.1', 7)", ["1"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
