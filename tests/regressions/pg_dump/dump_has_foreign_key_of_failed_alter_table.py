"""A pg_dump that starts during an online ADD FOREIGN KEY has that key although the statement fails. In the copy, its cascade deletes rows.

Severity: wrong
Trigger: plain use
Promise: C3, D3, D8
Expected: as in PostgreSQL and in `snapshard backup`, a dump has no constraint of an ALTER TABLE that has not committed.
Got: the dump exits with 0, and has the key as NOT VALID. Likewise for ADD CHECK, which then refuses rows in the copy.
Cause: pg_constraint (src/sql/system_catalog/relation_tables.cc) lists constraints that have a builder_id, unlike src/sql/dump/table_dump.cc:103.
  The build's SHARE UPDATE EXCLUSIVE lock admits pg_dump's ACCESS SHARE.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import concurrent.futures

import operations_support
import operator_support
import support

ALTERATION = "ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts ON DELETE CASCADE, ADD CHECK (id >= 0)"
KEY_COUNT_QUERY = "SELECT count(*) FROM pg_constraint WHERE contype IN ('c', 'f')"
DELETION = "DELETE FROM accounts WHERE id = 1; SELECT count(*) FROM entries WHERE id = 0"
ROW_COUNT = 400_000
MAX_ATTEMPT_COUNT = 10


def reproduce(is_control):
    with (support.start_cluster(coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target,
          concurrent.futures.ThreadPoolExecutor() as executor):
        source_url, target_url = source.urls[0], target.urls[0]
        operator_support.run_statements(source_url, [
            "CREATE TABLE accounts (id int PRIMARY KEY)",
            "CREATE TABLE entries (id int PRIMARY KEY, account_id int)",
            f"INSERT INTO accounts SELECT generate_series(2, {ROW_COUNT - 1})",
            f"INSERT INTO entries SELECT id, id FROM generate_series(2, {ROW_COUNT}) id"])
        for _ in range(MAX_ATTEMPT_COUNT):
            operator_support.run_statements(target_url, ["DROP TABLE IF EXISTS accounts, entries"])
            alteration = executor.submit(operator_support.fetch_outcome, source_url, ALTERATION)
            if is_control:
                alteration.result()
            errors = operations_support.load_dump(source_url, target_url, "--schema-only")
            assert not errors and alteration.result().startswith("23503"), (errors, alteration.result())
            if operator_support.fetch_outcome(target_url, KEY_COUNT_QUERY) != [(0,)]:
                return ["the copy has a constraint of the failed statement"]
        for url in (source_url, target_url):
            operator_support.run_statements(url, ["INSERT INTO accounts VALUES (1)", "INSERT INTO entries VALUES (0, 1)"])
        expected, actual = (operator_support.fetch_outcome(url, DELETION) for url in (source_url, target_url))
    return [] if actual == expected else [f"in the copy, {DELETION} returns {actual}; expected {expected}"]


support.run_reproduction(reproduce)
