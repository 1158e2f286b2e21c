"""The owner of a relation renames it without the CREATE privilege on its schema, and so takes any free name there.

Severity: promise
Trigger: plain use
Promise: S7
Expected: 42501, as in PostgreSQL 15. Renaming a column or a constraint needs no such privilege.
Got: ALTER TABLE, INDEX, VIEW and SEQUENCE ... RENAME TO succeed.
Cause: DdlEditor::RenameObject() (src/sql/ddl/objects.cc:143) checks only the ownership.
Repeats: every run; the control keeps the privilege.
"""

import support
from clients_support import WireConnection, list_sqlstates


def check_server(url, is_control):
    support.connect(url).execute(f"""
        CREATE ROLE clerk; CREATE SCHEMA ledger; GRANT ALL ON SCHEMA ledger TO clerk; SET ROLE clerk; SET search_path = ledger;
        CREATE TABLE accounts (id int PRIMARY KEY); CREATE VIEW report AS SELECT 1; CREATE SEQUENCE ids; RESET ROLE;
        {"" if is_control else "REVOKE CREATE ON SCHEMA ledger FROM clerk"}""")
    clerk = WireConnection(url)
    clerk.run_query("SET ROLE clerk; SET search_path = ledger")
    cases = [("TABLE accounts RENAME id", []), ("TABLE accounts RENAME CONSTRAINT accounts_pkey", [])]
    for relation in ["TABLE accounts", "INDEX accounts_pkey", "VIEW report", "SEQUENCE ids"]:
        cases.append((f"{relation} RENAME", [] if is_control else ["42501"]))
    violations = []
    for action, expected in cases:
        actual = list_sqlstates(clerk.run_query(f"BEGIN; ALTER {action} TO renamed"))
        clerk.run_query("ROLLBACK")
        if actual != expected:
            violations.append(f"ALTER {action}: expected {expected}, got {actual}")
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
