"""Any GRANT or REVOKE on a schema removes its extensions, so their functions and views fail, and a dump lacks CREATE EXTENSION.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: "CREATE EXTENSION" (docs/applications.md), S7, O17
Expected: as in PostgreSQL, GRANT USAGE ON SCHEMA changes only privileges.
Got: pg_extension is empty. uuid_generate_v4(), extensions.digest() and a view that calls it give 42883, and each backup exits with 1.
Cause: DdlEditor::Apply(GrantPrivileges) in src/sql/ddl/roles.cc:257 stores SchemaDefinition{header}, which has only the fields of OwnedObject,
  so extension_ids is lost.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

QUERIES = {
    "SELECT extname FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY 1": ["pgcrypto", "uuid-ossp"],
    "SELECT uuid_generate_v4() IS NOT NULL": ["t"],
    "SELECT length(extensions.digest('card', 'sha256'))": ["32"],
    "SELECT length(fingerprint) FROM fingerprints": ["32"],
}


def reproduce(is_control):
    violations = []
    with open_sessions() as (cluster, session, _):
        execute_each(session, "CREATE ROLE application", "CREATE SCHEMA extensions", "CREATE EXTENSION pgcrypto SCHEMA extensions",
                     'CREATE EXTENSION "uuid-ossp"', "CREATE VIEW fingerprints AS SELECT extensions.digest('card', 'sha256') AS fingerprint")
        if not is_control:
            execute_each(session, "GRANT USAGE ON SCHEMA extensions TO application", "GRANT CREATE ON SCHEMA public TO application")
        for query, expected in QUERIES.items():
            if (result := execute_statement(session, query)) != expected:
                violations.append(f"{query} gave {result}; expected {expected}")
        backup = operator_support.run_program(cluster.binary, "backup", "--url", cluster.urls[0], cluster.directory.parent / "backup", check=False)
        if backup.returncode != 0:
            violations.append(f"backup exited with {backup.returncode}: {operator_support.get_last_line(backup.stderr)}")
    return violations


support.run_reproduction(reproduce)
