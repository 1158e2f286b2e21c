"""After an upgrade from 0.1.0, a unique index admits a duplicate, and a row cannot be deleted.

Severity: loss
Trigger: operator action
Promise: D18, D10
Expected: both indexes are rebuilt. The duplicate gets 23505 or 55000, and the DELETE succeeds.
Got: the duplicate is committed, and the DELETE fails with 22004.
Cause: as in upgrades/upgrade_keeps_stale_index, src/sql/catalog/function_versions.cc:23 misses
expressions: SIMILAR TO with another escape character, whose constant has no backslash, and
array_position() with a NULL start, which now raises an error.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import time

import operator_support
import support


def reproduce(is_control):
    with operator_support.start_released_cluster(
            is_control, group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE names (id int PRIMARY KEY, name text)",
            "CREATE UNIQUE INDEX ON names (name) WHERE name SIMILAR TO '%#s%' ESCAPE '#'",
            "INSERT INTO names VALUES (1, 'Ann\u3000Lee')",
            "CREATE TABLE routes (id int PRIMARY KEY, stops int[], first_index int)",
            "CREATE INDEX ON routes (array_position(stops, 1, first_index))",
            f"INSERT INTO routes VALUES (1, ARRAY[1], {1 if is_control else 'NULL'})"])
        if not is_control:
            operator_support.upgrade_cluster(cluster)
            time.sleep(5)
        violations = []
        insert = "INSERT INTO names VALUES (2, 'Ann\u3000Lee')"
        if operator_support.fetch_outcome(url, insert) == []:
            violations.append("the unique index accepted a second row with the same name")
        if error := operator_support.fetch_outcome(url, "DELETE FROM routes"):
            violations.append(f"DELETE FROM routes failed with {error}")
        return violations


support.run_reproduction(reproduce)
