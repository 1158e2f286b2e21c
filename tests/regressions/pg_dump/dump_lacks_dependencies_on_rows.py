"""pg_restore --jobs may run a trigger, a policy, a foreign key or a publication's member before the entries that it needs.

Severity: loss
Trigger: plain use
Promise: F7, C3
Expected: the archive's entry depends on each table whose rows or definition it needs, including partitions.
Got: it depends on none of them, or only on the partitioned table, which has no rows.
Cause: that of parallel_pg_restore_fires_triggers.py, whose race this script avoids by reading the archive's list.
"""

import re

import operator_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE accounts_1 PARTITION OF accounts DEFAULT;
CREATE TABLE entries (id int PRIMARY KEY, account_id int CONSTRAINT has_account REFERENCES accounts);
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER audit BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row();
CREATE POLICY own_rows ON entries USING (id > 0);
CREATE PUBLICATION feed FOR TABLE entries;
"""
DEPENDENCIES = [
    ("TRIGGER public accounts audit", "TABLE public accounts_1"), ("FK CONSTRAINT public entries has_account", "TABLE public accounts_1"),
    ("POLICY public entries own_rows", "TABLE public entries"), ("PUBLICATION TABLE public feed entries", "PUBLICATION - feed")]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        dump_file = cluster.directory.parent / "dump"
        operator_support.run_statements(cluster.urls[0], [SCHEMA])
        operator_support.run_program("pg_dump", "--format=custom", "--file", dump_file, cluster.urls[0])
        listing = operator_support.run_program("pg_restore", "--list", "--verbose", dump_file).stdout
    entries = {name: (entry_id, dependency_ids.split()) for entry_id, name, dependency_ids in
               re.findall(r"^(\d+); \d+ \d+ (.*) \S+\n(?:;\tdepends on:(.*))?", listing, re.MULTILINE)}
    pairs = [("TABLE DATA public entries", "TABLE public entries")] if is_control else DEPENDENCIES
    return [f"{name} does not depend on {other}" for name, other in pairs if entries[other][0] not in entries[name][1]]


support.run_reproduction(reproduce)
