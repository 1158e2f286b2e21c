"""An interleaved update whose rows take each other's keys moves a reference twice.

Severity: wrong, only in a draft of the fix of with_queries/with_query_beside_cascade_runs_whole
Trigger: plain use
Promise: Q1
Expected: each reference follows its row.
Got: some references follow two changes.
Cause: large rows divide a batch, and each part fires ON UPDATE CASCADE separately. Beyond work_mem, nothing refuses the chain of keys.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, initial_id int, padding text);
CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts ON UPDATE CASCADE);
INSERT INTO accounts SELECT n, n, CASE WHEN n > 900 THEN repeat('x', {}) END FROM generate_series(1, 1000) n;
INSERT INTO cards SELECT id, id FROM accounts;
SET work_mem = '64kB';
"""
STATEMENT = """WITH moved AS (UPDATE accounts SET id = CASE WHEN id > 900 THEN id + 1 ELSE -id END RETURNING id),
    unread AS (DELETE FROM accounts WHERE id = 0) SELECT count(*) FROM (TABLE moved LIMIT 1000) first_rows"""
MATCH_COUNT_QUERY = "SELECT count(*) FROM cards JOIN accounts ON accounts.id = account_id AND initial_id = cards.id"


def reproduce(is_control):
    return sql_support.check_cases(SETUP.format(1 if is_control else 30000), [[(STATEMENT, ["1000"]), (MATCH_COUNT_QUERY, ["1000"])]])


support.run_reproduction(reproduce)
