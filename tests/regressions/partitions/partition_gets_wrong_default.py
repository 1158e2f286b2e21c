"""ALTER COLUMN TYPE on a partitioned table replaces each partition's own default, and SET DEFAULT to the parent's current one misses them.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: F8; docs/partitions.md: "ONLY prevents only a column's default from reaching the partitions"
Expected: as in PostgreSQL, a change of type keeps a partition's default, and SET DEFAULT without ONLY sets it on every partition.
Got: an insertion into the partition stores the parent's currency after the change of type, and the partition's old one after SET DEFAULT.
Cause: src/sql/ddl/partition_members.cc:177 (InheritColumns) infers the statement from a comparison of the parent's old and new column.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE entries (id int, region text, currency varchar(3) DEFAULT 'USD') PARTITION BY LIST (region);
CREATE TABLE entries_eu PARTITION OF entries FOR VALUES IN ('eu');
"""
SET_OWN_DEFAULT = ("ALTER TABLE entries_eu ALTER currency SET DEFAULT 'EUR'", "ALTER TABLE")
INSERTION = "INSERT INTO entries_eu (id, region) VALUES (1, 'eu') RETURNING currency"


def reproduce(is_control):
    new_type, new_default = ("varchar(3)", "GBP") if is_control else ("varchar(10)", "USD")
    return sql_support.check_cases(SCHEMA, [
        [SET_OWN_DEFAULT, (f"ALTER TABLE entries ALTER currency TYPE {new_type}", "ALTER TABLE"), (INSERTION, ["EUR"])],
        [SET_OWN_DEFAULT, (f"ALTER TABLE entries ALTER currency SET DEFAULT '{new_default}'", "ALTER TABLE"), (INSERTION, [new_default])],
    ])


support.run_reproduction(reproduce)
