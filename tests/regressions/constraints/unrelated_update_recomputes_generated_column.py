"""An UPDATE of another column changes a generated column whose type was altered.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: the stored 0.3300, as in PostgreSQL 15, which recomputes the column only if it or one of its inputs is assigned.
Got: 0.3333.
Cause: BindAssignments() and the referential actions assigned every generated column.
Repeats: every run.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE fees (id int PRIMARY KEY, account_id int REFERENCES accounts ON UPDATE CASCADE, note text, amount numeric,
  share numeric(10, 2) GENERATED ALWAYS AS (amount / 3) STORED);
INSERT INTO accounts VALUES (1);
INSERT INTO fees VALUES (1, 1, '', 1), (2, 1, '', 1);
ALTER TABLE fees ALTER share TYPE numeric(10, 4);
"""
QUERY = "SELECT share FROM fees"


def reproduce(is_control):
    unrelated_updates = [] if is_control else [
        ("UPDATE fees SET note = 'paid'", "UPDATE 2"),
        ("INSERT INTO fees VALUES (1) ON CONFLICT (id) DO UPDATE SET note = ''", "INSERT 0 1"),
        ("UPDATE accounts SET id = 2", "UPDATE 1")]
    return sql_support.check_cases(SETUP, [
        *([update, (QUERY, ["0.3300"] * 2)] for update in unrelated_updates),
        [("UPDATE fees SET amount = 1 WHERE id = 1 RETURNING share", ["0.3333"]),
         ("UPDATE fees SET share = DEFAULT WHERE id = 2 RETURNING share", ["0.3333"])]])


support.run_reproduction(reproduce)
