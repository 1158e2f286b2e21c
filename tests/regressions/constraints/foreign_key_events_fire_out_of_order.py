"""RESTRICT is bypassed through two cascaded tables or an UPDATE of two referenced keys.

Severity: wrong
Trigger: plain use
Promise: D11, Q1
Expected: 23503, which PostgreSQL gives for each row order. The upsert succeeds, because its final keys are unique.
Got: the statements succeed.
Cause: each foreign key handled all rows of a modification before the next key did. A batch of an upsert deleted all its old
    global index entries before it inserted the new ones.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE firms (id int PRIMARY KEY, code int UNIQUE);
CREATE TABLE buyers (id int PRIMARY KEY REFERENCES firms ON DELETE CASCADE);
CREATE TABLE sellers (id int PRIMARY KEY REFERENCES firms ON DELETE CASCADE);
CREATE TABLE trades (buyer_id int REFERENCES buyers ON DELETE CASCADE, seller_id int REFERENCES sellers ON DELETE RESTRICT);
CREATE TABLE labels (firm int REFERENCES firms ON UPDATE CASCADE REFERENCES firms (code) ON UPDATE RESTRICT);
INSERT INTO firms VALUES (1, 1), (2, 2), (3, 3), (5, 6), (6, 5), (7, 7), (8, 8);
INSERT INTO buyers VALUES (1), (2), (3);
INSERT INTO sellers VALUES (1), (2), (3);
INSERT INTO trades VALUES (1, 2), (2, 1), (3, 3);
INSERT INTO labels VALUES (5), (6);
"""
UPSERT = "INSERT INTO firms VALUES {} ON CONFLICT (id) DO UPDATE SET code = excluded.code"
CASES = [
    [("DELETE FROM firms WHERE id IN (1, 2)", "ERROR 23503")],
    [("UPDATE firms SET id = id + 10, code = code + 10 WHERE id IN (5, 6)", "ERROR 23503")],
    [(UPSERT.format("(7, 8), (8, 9)"), "INSERT 0 2")],
]
CONTROL_CASES = [[("DELETE FROM firms WHERE id = 3", "DELETE 1")], [(UPSERT.format("(8, 9), (7, 8)"), "INSERT 0 2")]]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
