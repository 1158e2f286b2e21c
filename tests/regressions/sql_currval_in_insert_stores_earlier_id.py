"""currval() in an INSERT stores the ID of an earlier row instead of the ID that the row's own default draws.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q1, Q9, D12
Expected: root_id = id in each inserted row, and RETURNING shows each row's own currval().
Got: root_id is the ID from before the statement, and RETURNING shows the last ID of the batch.
Cause: src/sql/binder/bind_insert.cc:136-144,176 evaluates defaults in a projection above the supplied values, and each
  operator handles a whole batch. PostgreSQL evaluates one row at a time, in column order.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE entries (id serial PRIMARY KEY, root_id bigint);
INSERT INTO entries (root_id) VALUES (1);
"""
CASES = [
    [
        ("INSERT INTO entries (root_id) VALUES (currval('entries_id_seq'))", "INSERT 0 1"),
        ("INSERT INTO entries VALUES (DEFAULT, currval('entries_id_seq')), (DEFAULT, currval('entries_id_seq'))", "INSERT 0 2"),
        ("SELECT id, root_id FROM entries ORDER BY id", ["1|1", "2|2", "3|3", "4|4"]),
    ],
    [
        ("INSERT INTO entries (root_id) SELECT generate_series(1, 3) RETURNING id = currval('entries_id_seq')", ["t", "t", "t"]),
    ],
]
CONTROL_CASES = [
    [
        ("INSERT INTO entries VALUES (nextval('entries_id_seq'), currval('entries_id_seq'))", "INSERT 0 1"),
        ("SELECT id, root_id FROM entries ORDER BY id", ["1|1", "2|2"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
