"""A foreign key violation in COPY FROM names a valid line if earlier keys repeat or are NULL.

Severity: wrong error context
Trigger: plain use
Promise: C12
Expected: line 30, which has the missing key.
Got: line 4 after 3 repeated keys, and line 21 after 9 NULL keys.
Cause: AwaitPendingWrites() in src/sql/executor/remote_call.cc takes the index of the failed row in any operator's input for an index in the file.
The input of ForeignKeyPlanner::BuildKeyLock() is the distinct keys without NULLs.
"""

import psycopg

import support

INVALID_LINE_NUMBER = 30


def reproduce(is_control):
    cases = {"repeated keys": lambda line_number: line_number % 3 + 1,
             "NULL keys": lambda line_number: "" if line_number < 10 else line_number}
    if is_control:
        cases = {"distinct keys": lambda line_number: line_number}
    violations = []
    with support.start_cluster() as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 50)")
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, account_id int REFERENCES accounts)")
        for case_name, get_key in cases.items():
            try:
                with connection.cursor().copy("COPY payments FROM STDIN (FORMAT csv)") as copy:
                    for line_number in range(1, 41):
                        copy.write(f"{line_number},{99 if line_number == INVALID_LINE_NUMBER else get_key(line_number)}\n")
                violations.append(f"{case_name}: COPY accepted a missing key")
            except psycopg.errors.ForeignKeyViolation as error:
                # PostgreSQL names no line for this error.
                if error.diag.context not in (None, f"COPY payments, line {INVALID_LINE_NUMBER}"):
                    violations.append(f"{case_name}: expected line {INVALID_LINE_NUMBER}, got {error.diag.context}")
    return violations


support.run_reproduction(reproduce)
