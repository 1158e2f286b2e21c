"""An index accepts no function or cast that PostgreSQL refuses as not immutable."""

import itertools
from pathlib import Path

from case_file import Case
from differential import compare_sessions, execute_case

FUNCTION_LIST = Path(__file__).parent.parent / "unit/stored_ids/functions.txt"
TYPES = ["int4", "numeric", "float8", "bool", "text", "varchar", "bpchar", "name", "bytea", "uuid",
         "date", "time", "timestamp", "timestamptz", "interval", "json", "jsonb", "_int4", "_text",
         "_date", "_interval"]


def list_calls(type_names):
    """Yields each overload, on columns that are named after their types."""
    for line in FUNCTION_LIST.read_text().splitlines():
        _, name, _, *argument_oids = line.split()
        for element in ("int4", "date", "_int4"):
            polymorphic = {"anyarray": "_" + element, "anycompatiblearray": "_" + element}
            types = [type_names.get(oid, "") for oid in argument_oids]
            columns = [f'"{polymorphic.get(name, element) if name.startswith("any") else name}"'
                       for name in types]
            yield (f'"{name}"({", ".join(columns)})' if name.isidentifier()
                   else f" {name} ".join(columns))


def test_stable_expressions_are_refused(cluster, postgresql_url):
    with compare_sessions(cluster.get_urls()[0], postgresql_url, "hashed") as comparison:
        reference = comparison.reference_connection
        rows = execute_case(reference, Case("", "SELECT oid, typname FROM pg_type")).rows
        columns = ", ".join(f'"{name}" {name}' for name in [*TYPES, "int2", "int8", "float4"])
        assert comparison.run_case(Case("setup", f"CREATE TABLE t ({columns})")).sqlstate is None
        calls = set(list_calls({oid.decode(): name.decode() for oid, name in rows}))
        casts = {f'"{source}"::{target}' for source, target in itertools.permutations(TYPES, 2)}
        stable_count = 0
        for expression in sorted(calls | casts):
            case = Case("", f"CREATE INDEX ON t ((({expression}) IS NULL)); ROLLBACK")
            if execute_case(reference, case).sqlstate == "42P17":
                stable_count += 1
                if execute_case(comparison.connection, case).sqlstate is None:
                    comparison.mismatches.append(expression)
        assert stable_count > 100
