"""A partition's foreign key loses its comment when a key of the parent replaces it, and shows the parent's comment instead.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: as in PostgreSQL 15, the key of each partition has its own comment, also after a restore and after DETACH PARTITION.
Got: the parent's comment, and 42P16 for a COMMENT on the partition's key.
Cause: InheritForeignKeys() (src/sql/ddl/partition_members.cc) copied the parent's key with its comment.
"""

import support
import upgrade_support
from sql_support import execute_statement

COMMENTS = """SELECT obj_description(oid, 'pg_constraint'), (SELECT description FROM pg_description WHERE objoid = c.oid)
    FROM pg_constraint c WHERE contype = 'f' ORDER BY conrelid::regclass::text"""


def reproduce(is_control):
    def make_comment(table):
        return "" if is_control else f"COMMENT ON CONSTRAINT account_key ON {table} IS '{table}';"

    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY);
            CREATE TABLE entries (year int, account int) PARTITION BY LIST (year);
            CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
            ALTER TABLE entries_1 ADD CONSTRAINT account_key FOREIGN KEY (account) REFERENCES accounts; {make_comment("entries_1")}
            CREATE TABLE entries_2 (year int, account int CONSTRAINT account_key REFERENCES accounts); {make_comment("entries_2")}""")
        connection.execute("ALTER TABLE entries ADD CONSTRAINT account_key FOREIGN KEY (account) REFERENCES accounts")
        connection.execute(f"""{make_comment("entries")}
            ALTER TABLE entries ATTACH PARTITION entries_2 FOR VALUES IN (2);
            CREATE TABLE entries_3 PARTITION OF entries FOR VALUES IN (3);
            CREATE TABLE entries_4 PARTITION OF entries FOR VALUES IN (4)""")
        execute_statement(connection, f"{make_comment('entries_3')} ALTER TABLE entries ADD note text")
        violations = upgrade_support.check_round_trip(cluster, [COMMENTS])
        expected = ["NULL|NULL"] * 5 if is_control else [f"entries{suffix}|entries{suffix}" for suffix in ["", "_1", "_2", "_3"]] + ["NULL|NULL"]
        for statement in ["SELECT 1", "ALTER TABLE entries DETACH PARTITION entries_1"]:
            if (actual := execute_statement(connection, f"{statement}; {COMMENTS}")) != expected:
                violations.append(f"after {statement}, the comments are {actual}; expected {expected}")
        return violations


support.run_reproduction(reproduce)
