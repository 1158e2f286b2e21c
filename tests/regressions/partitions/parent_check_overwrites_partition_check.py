"""A failed ALTER TABLE ... ADD CHECK on a partitioned table drops the partitions' own checks of that name, so they accept invalid rows.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: F8; docs/sql.md: "DDL is transactional"; docs/partitions.md: partitions "may have further indexes, checks and foreign keys"
Expected: as in PostgreSQL, the failed statement changes nothing, and the partition refuses a negative amount. Adding a check to each partition
  and then to the parent is the usual way to avoid a long lock. Likewise, ATTACH PARTITION refuses a table whose rows violate its NOT VALID check.
Got: after the 23514, the partition's check is gone and a negative amount is stored. ATTACH PARTITION succeeds, and the parent then has a
  row that violates its validated check.
Cause: src/sql/ddl/partition_members.cc:23 (InheritMembers) replaces a partition's check of equal name and condition by a copy of the
  parent's, with the parent's state and builder. The removal of the failed online build then deletes the copy; InheritIndexes() has a case for
  that. ATTACH PARTITION turns a NOT VALID check into a valid one in the same way, without a scan.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE entries (id int, month int, amount int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
CREATE TABLE entries_2 PARTITION OF entries FOR VALUES IN (2);
INSERT INTO entries VALUES (1, 1, -5);
ALTER TABLE entries_2 ADD CONSTRAINT positive_amount CHECK (amount > 0);

CREATE TABLE fees (id int, month int, amount int CONSTRAINT positive_amount CHECK (amount > 0)) PARTITION BY LIST (month);
CREATE TABLE old_fees (id int, month int, amount int);
INSERT INTO old_fees VALUES (1, 1, -5);
"""


def reproduce(is_control):
    name = "other_name" if is_control else "positive_amount"
    return sql_support.check_cases(SCHEMA, [
        [(f"ALTER TABLE entries ADD CONSTRAINT {name} CHECK (amount > 0)", "ERROR 23514"),
         ("INSERT INTO entries VALUES (2, 2, -7)", "ERROR 23514")],
        [(f"ALTER TABLE old_fees ADD CONSTRAINT {name} CHECK (amount > 0) NOT VALID", "ALTER TABLE"),
         ("ALTER TABLE fees ATTACH PARTITION old_fees FOR VALUES IN (1)", "ERROR 42P17", "ERROR 42804", "ERROR 23514"),
         ("SELECT count(*) FROM fees WHERE amount <= 0", ["0"])],
    ])


support.run_reproduction(reproduce)
