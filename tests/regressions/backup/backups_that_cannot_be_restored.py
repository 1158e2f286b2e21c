"""`snapshard backup` exits with 0 for ten kinds of schema and data, but every restore of that backup stops midway, in nine of them without the rows.

Severity: loss
Trigger: plain use
Promise: O19, O17, O22
Expected: the backup fails and names the object, or the DDL is refused, or the restore loads every row and sequence position.
Got: "the restore is incomplete; repeat it on a new cluster" for each entry of CASES. The first is ordinary: a domain that checks `VALUE > now()`.
Cause: src/sql/dump/schema_dump.cc:33 only parses the statements, and binds only views. By case:
domain checks are created before the rows (type_dump.cc:28), and src/backup/rejected_definitions.cc:46 relaxes only a table's checks, and only for
23514 (restore.cc:88); regtype literals are printed without schema or dependency (src/sql/catalog/format.cc:110); an identity's sequence type is
omitted (table_dump.cc:69); CREATE TYPE accepts the name of a sequence or an index; ADD COLUMN and timestamp rounding store values that input
refuses; ADD COLUMN accepts a generated column under a referential action, which ADD CONSTRAINT refuses.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import re
import tempfile
import time

import psycopg

import operator_support
import support

# Each case leaves one row in public.t. The control removes the text between << and >>.
CASES = {
    "domain check that depends on the time": [
        "CREATE DOMAIN expiry AS timestamptz <<CHECK (VALUE > now())>>", "CREATE TABLE t (id int, expires_at expiry)",
        "INSERT INTO t VALUES (1, now() + interval '1 s')"],
    "domain check that depends on the time zone": [
        "SET timezone = 'Asia/Tokyo'", "CREATE DOMAIN midnight AS timestamptz <<CHECK (VALUE::time = '00:00')>>",
        "CREATE TABLE t (day midnight)", "INSERT INTO t VALUES ('2020-01-01')"],
    "table check that now raises an error": [
        "CREATE TABLE t (amount int, due timestamptz <<CHECK (amount / greatest(0, extract(epoch FROM due - now())) < 1000)>>)",
        "INSERT INTO t VALUES (1, now() + interval '1 s')"],
    "generated column added under a referential action": [
        "CREATE TABLE owners (id int PRIMARY KEY)", "CREATE TABLE t (owner_id int REFERENCES owners <<ON DELETE SET NULL>>)",
        "ALTER TABLE t ADD is_orphan boolean GENERATED ALWAYS AS (owner_id IS NULL) STORED", "INSERT INTO t VALUES (NULL)"],
    "identity sequence that is wider than its column": [
        "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY)", "<<ALTER SEQUENCE t_id_seq AS bigint>>", "INSERT INTO t DEFAULT VALUES"],
    "enum with the name of a sequence": [
        "CREATE SEQUENCE ticket", "<<CREATE TYPE ticket AS ENUM ('open')>>", "CREATE TABLE t AS SELECT 1 AS id"],
    "enum with the name of an index": [
        "CREATE TABLE t AS SELECT 1 AS id", "CREATE INDEX ticket ON t (id)", "<<CREATE TYPE ticket AS ENUM ('open')>>"],
    "regtype literal outside the default search_path": [
        "CREATE SCHEMA app", "CREATE TYPE app.state AS ENUM ('open')", "SET search_path = public, app",
        "CREATE TABLE t (id int, kind text DEFAULT 'state'<<::regtype>>::text)", "INSERT INTO t VALUES (1)"],
    "regtype literal of a later domain": [
        "CREATE DOMAIN kind AS text", "CREATE DOMAIN amount AS int", "ALTER DOMAIN kind SET DEFAULT 'amount'<<::regtype>>::text",
        "CREATE TABLE t AS SELECT 1 AS id"],
    "timestamp that rounds beyond the maximum": [
        "CREATE TABLE t (valid_until timestamp(0))", "INSERT INTO t VALUES ('294276-12-31 23:59:59<<.999999>>')"],
}


def check_round_trip(statements, backup_directory):
    with support.start_cluster(group_count=1, coordinator_count=1) as source:
        try:
            operator_support.run_statements(source.urls[0], statements + ["CREATE SEQUENCE ids", "SELECT setval('ids', 100)"])
        except psycopg.errors.DatetimeFieldOverflow as error:
            return print("refused:", error)
        if (result := operator_support.run_backup_tool("backup", source, backup_directory)).returncode != 0:
            return operator_support.get_last_line(result.stderr)
    time.sleep(1)
    with support.start_cluster(group_count=1, coordinator_count=1) as target:
        result = operator_support.run_backup_tool("restore", target, backup_directory)
        if result.returncode != 0 or operator_support.fetch_outcome(target.urls[0], "SELECT count(*), nextval('ids') FROM t") != [(1, 101)]:
            return operator_support.get_last_line(result.stderr)
    return None


def reproduce(is_control):
    violations = []
    for name, statements in CASES.items():
        with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as backup_directory:
            if error := check_round_trip([re.sub("<<(.*?)>>", "" if is_control else r"\1", text) for text in statements], backup_directory):
                violations.append(f"{name}: {error}")
    return violations


support.run_reproduction(reproduce)
