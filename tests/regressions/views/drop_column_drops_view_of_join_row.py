"""DROP COLUMN ... CASCADE drops a view that uses the column only in a whole-row reference to a join.

Severity: wrong
Trigger: rare use
Promise: Q1, D13
Expected: as in PostgreSQL 15, the view remains, and its row loses that field.
Got: the view is dropped.
Cause: ListDependentViews() ignores the whole-row references to a table, but not those to a join.
"""

import support
from sql_support import check_cases

SETUP = """
    CREATE TABLE accounts (id int PRIMARY KEY, note text, region int); CREATE TABLE entries (id int, memo text);
    INSERT INTO accounts VALUES (1, 'n', 7); INSERT INTO entries VALUES (1, 'm')"""
# Creates the view `copied` from the text of `documents`.
COPY_VIEW = "DO $$ BEGIN EXECUTE 'CREATE VIEW copied AS ' || pg_get_viewdef('documents'); END $$"


def build_case(source, alteration, expected_row):
    return [("BEGIN", "BEGIN"), (f"CREATE VIEW documents AS SELECT row_to_json(source)::text AS document FROM {source}", "CREATE VIEW"),
            (alteration, "ALTER TABLE"), ("SELECT * FROM documents", [expected_row]),
            (COPY_VIEW, "DO"), ("SELECT * FROM copied", [expected_row]), ("ROLLBACK", "ROLLBACK")]


def build_refusal(query, column):
    return [("BEGIN", "BEGIN"), (f"CREATE VIEW documents AS {query}", "CREATE VIEW"),
            (f"ALTER TABLE accounts DROP {column}", "ERROR 2BP01"), ("ROLLBACK", "ROLLBACK")]


def reproduce(is_control):
    drop_note = "ALTER TABLE accounts DROP note CASCADE"
    if is_control:
        return check_cases(SETUP, [build_case("accounts source", drop_note, '{"id":1,"region":7}')])
    join = "(accounts JOIN entries USING (id)) source"
    return check_cases(SETUP, [
        build_case(join, drop_note, '{"id":1,"region":7,"memo":"m"}'),
        build_case(join, "ALTER TABLE accounts DROP note, ADD note int DEFAULT 5", '{"id":1,"region":7,"memo":"m"}'),
        build_case("(accounts a (x, y) FULL JOIN entries ON x = id) source (p, q, r)", drop_note, '{"p":1,"r":7,"id":1,"memo":"m"}'),
        build_case("((accounts JOIN entries USING (id)) nested LEFT JOIN (SELECT 2 AS other) o ON false) source",
                   "ALTER TABLE entries DROP memo", '{"id":1,"note":"n","region":7,"other":null}'),
        build_refusal(f"SELECT to_jsonb(source) FROM {join}", "id"),
        build_refusal(f"SELECT to_jsonb(source), note FROM {join}", "note"),
        build_refusal("SELECT to_jsonb(source) FROM ((SELECT * FROM accounts) a JOIN entries USING (id)) source", "note")])


support.run_reproduction(reproduce)
