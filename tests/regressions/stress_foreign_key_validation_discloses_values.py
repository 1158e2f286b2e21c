"""A failed foreign key validation shows a value of a table to a role that has no privilege on that table.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: S9, S7
Expected: 23503 without the key's value.
Got: DETAIL: Key (number)=(4111-secret) is not present in table "cards".
Cause: src/sql/ddl/row_work.cc:92 puts the values in `detail` instead of `row_detail`, so the check of session_state.cc:117 is skipped.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        support.connect(cluster.urls[0]).execute("""
            CREATE USER issuer PASSWORD 'issuer';
            CREATE TABLE cards (number text PRIMARY KEY);
            CREATE TABLE fraud_cases (id int PRIMARY KEY, number text REFERENCES cards);
            INSERT INTO cards VALUES ('4111-other'), ('4111-secret');
            INSERT INTO fraud_cases VALUES (1, '4111-secret');
            ALTER TABLE cards OWNER TO issuer""")
        issuer = stress_support.connect_as_role(cluster.urls[0], "issuer")
        assert stress_support.try_execute(issuer, "SELECT * FROM fraud_cases").sqlstate == "42501"
        suffix = "" if is_control else "x"
        error = stress_support.try_execute(issuer, f"ALTER TABLE cards ALTER number TYPE text USING number || '{suffix}'")
        return [f"the error shows a value of fraud_cases: {error}"] if "4111-secret" in str(error) else []


support.run_reproduction(reproduce)
