"""A restore changes the order of foreign keys, and drops the comment on a partition's inherited NOT VALID check.

Severity: wrong
Trigger: rare use
Promise: O17
Expected: a DELETE that a cascade and a restriction both affect has the source's result, and the comment is restored.
Got: the DELETE gives 23503 in only one of the databases.
Cause: the dump listed foreign keys by table, but their actions run in the order of their creation.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    keys = ["ALTER TABLE entries_1 ADD FOREIGN KEY (account_id) REFERENCES accounts ON DELETE RESTRICT",
            "ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts ON DELETE CASCADE"]
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY)",
            "CREATE TABLE entries (region int, account_id int) PARTITION BY LIST (region)",
            "CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1)",
            *(reversed(keys) if is_control else keys),
            "INSERT INTO accounts VALUES (1)", "INSERT INTO entries VALUES (1, 1)",
            f"ALTER TABLE entries ADD CONSTRAINT is_positive CHECK (region > 0) {'' if is_control else 'NOT VALID'}",
            "COMMENT ON CONSTRAINT is_positive ON entries_1 IS 'inherited'"])
        return upgrade_support.check_round_trip(cluster, [
            "DELETE FROM accounts RETURNING id", "SELECT description FROM pg_description WHERE description = 'inherited'"])


support.run_reproduction(reproduce)
