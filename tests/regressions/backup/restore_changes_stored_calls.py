"""A restore, or a second one, omits or rebinds a call in a stored definition.

Severity: wrong
Trigger: rare use
Promise: O17, O19
Expected: each query has one result in the source, in its restored copy, and in the restored copy of that.
Got: the backup exits with 1, or a call selects another overload or reads a literal under another DateStyle.
Cause: those of restore_binds_later_overload.py and restore_rebinds_function_in_index.py.
"""

import operator_support
import support
import upgrade_support

SCHEMA = """
CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
CREATE TYPE state AS ENUM ('open', 'closed');
CREATE FUNCTION describe(units bigint, factor int DEFAULT 1) RETURNS text LANGUAGE sql AS $$ SELECT 'bigint' $$;
CREATE FUNCTION classify(code text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'text' $$;
CREATE FUNCTION is_open(value state) RETURNS bool IMMUTABLE STRICT LANGUAGE sql AS $$ SELECT value = 'open'::state $$;
CREATE FUNCTION negate(value bool) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN NOT value; END $$;
CREATE FUNCTION clamp(value date) RETURNS date IMMUTABLE STRICT LANGUAGE sql AS $$ SELECT greatest(value, '01/02/2027') $$;
SET DateStyle = 'ISO, DMY';
CREATE TABLE payments (
    id int PRIMARY KEY, amount cents, code varchar(9), status state, paid_on date,
    kind text GENERATED ALWAYS AS (classify(code)) STORED, due_on date GENERATED ALWAYS AS (clamp(clamp(paid_on) - 3)) STORED,
    is_closed bool GENERATED ALWAYS AS (negate(is_open(status))) STORED, is_marked bool, CHECK (length(code) = 3));
CREATE UNIQUE INDEX ON payments (code) WHERE is_open(status);
CREATE VIEW descriptions AS SELECT describe(amount) AS first, describe(factor => 2, units => amount) AS second, length(code) FROM payments;
CREATE FUNCTION mark_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.is_marked = true; RETURN NEW; END $$;
CREATE TRIGGER mark BEFORE INSERT ON payments FOR EACH ROW WHEN (describe(NEW.amount, 1) = 'bigint') EXECUTE FUNCTION mark_row();
INSERT INTO payments VALUES (1, 5, 'abc', 'open', '2027-01-15');
CREATE TABLE holds (zone text CHECK (zone = 'epoch'::timestamptz::text AND clamp(due_on) = '2027-02-01'), due_on date);
SET timezone = 'Asia/Tokyo';
INSERT INTO holds VALUES ('epoch'::timestamptz::text, NULL);
"""
LATER_CHANGES = """
CREATE FUNCTION describe(units cents, factor int DEFAULT 1) RETURNS text LANGUAGE sql AS $$ SELECT 'cents' $$;
CREATE FUNCTION classify(code varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'varchar' $$;
CREATE FUNCTION length(code varchar) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT 0 $$;
ALTER TYPE state RENAME VALUE 'open' TO 'pending';
"""
QUERIES = [
    "INSERT INTO payments VALUES (2, 5, 'abd', enum_first(NULL::state), '2027-01-15') RETURNING kind, due_on, is_closed, is_marked",
    "INSERT INTO holds VALUES ('epoch'::timestamptz::text, '2026-01-01') RETURNING due_on", "TABLE descriptions", "INSERT INTO payments VALUES (3, 5, 'abc', enum_first(NULL::state))"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        names = ["snapshard", "first", "second"]
        schema = SCHEMA.replace("DMY", "MDY") if is_control else SCHEMA
        operator_support.run_statements(cluster.urls[0], [*schema.split(";\n")[:-1], *([] if is_control else [LATER_CHANGES])])
        violations = []
        for source, target in zip(names, names[1:]):
            operator_support.run_statements(cluster.urls[0], [f"CREATE DATABASE {target}"])
            for subcommand, name in (("backup", source), ("restore", target)):
                result = upgrade_support.run_backup_tool(subcommand, cluster, name, cluster.directory.parent / source)
                if result.returncode != 0:
                    violations.append(f"{subcommand} of {name} exited with {result.returncode}: {result.stderr}")
        for query in QUERIES:
            results = [operator_support.fetch_outcome(upgrade_support.replace_database(cluster.urls[0], name), query) for name in names]
            if results != [results[0]] * len(names):
                violations.append(f"{query} returns {results}")
        actual = operator_support.fetch_outcome(cluster.urls[0], "SELECT describe(amount), describe(amount + 0) FROM payments WHERE id = 1")
        if not is_control and actual != [("cents", "bigint")]:
            violations.append(f"a domain and its base type select {actual}")
        return violations


support.run_reproduction(reproduce)
