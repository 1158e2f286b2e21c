"""After an upgrade from 0.1.0, some indexes whose expression has a new value are not rebuilt: a query misses the row, and a unique index admits a duplicate.

Open: see the known issues in README.md.
Severity: loss
Trigger: operator action
Promise: D18, D10, Q13
Expected: the index is unused until it is rebuilt; the query finds the row, and a second row with the same value gets 23505 or 55000.
Got: the index stays valid, the query returns no row, and the duplicate is committed. The cases are `date_trunc(unit, value, 'MSK')` and a
regular expression whose backslash is in another constant than its class letter.
Cause: src/sql/catalog/function_versions.cc:40 checks the zone of `timezone` but omits the three-argument `date_trunc`, which reads the same
abbreviations. MayMatch (line 11) tests each constant separately, and not the value of the pattern.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import operator_support
import support

# By table name: the column's type, its value, and the index expression.
CASES = {
    "settlements": ("timestamptz", "2012-06-01 20:30+00", "date_trunc('day', {}, 'MSK')"),
    "names": ("text", "Ann\u3000Lee", "regexp_replace({}, chr(92) || 's', '')"),
}


def reproduce(is_control):
    with operator_support.start_released_cluster(is_control, group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        for table, (type_name, value, expression) in CASES.items():
            operator_support.run_statements(url, [
                f"CREATE TABLE {table} (id int PRIMARY KEY, value {type_name})",
                f"CREATE UNIQUE INDEX ON {table} ({expression.format('value')})", f"INSERT INTO {table} VALUES (1, '{value}')"])
        operator_support.upgrade_cluster(cluster)
        time.sleep(5)
        violations = []
        for table, (type_name, value, expression) in CASES.items():
            key = expression.format(f"'{value}'::{type_name}")
            rows = operator_support.fetch_outcome(url, f"SELECT id FROM {table} WHERE {expression.format('value')} = {key}")
            if rows != [(1,)]:
                violations.append(f"{table}: the search by the index key returned {rows}; expected row 1")
            if operator_support.fetch_outcome(url, f"INSERT INTO {table} VALUES (2, '{value}')") == []:
                violations.append(f"{table}: the unique index accepted a second row with the same value")
        return violations


support.run_reproduction(reproduce)
