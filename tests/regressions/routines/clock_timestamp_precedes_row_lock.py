"""clock_timestamp() in a statement after an UPDATE is read before that UPDATE has its row lock, so a ledger's entries are stored out of order.

Severity: wrong
Trigger: plain use
Promise: G19 (a pipeline gives the serial result), Q9, F1
Expected: as in PostgreSQL, an entry that is inserted after its account's lock has a later time than the previous holder's entry.
Got: its time is about 0.3 s earlier, so ORDER BY posted_at lists a withdrawal before the earlier deposit.
  It shows in a query string, in a column's default, in a function, and after a function's loop of writes.
Cause: src/sql/functions/general_functions.cc:237 marks the function only as volatile, and src/sql/executor/request_pattern.cc:11
  keeps a statement from starting early only for sequences and for functions of the session. In PL/pgSQL, an expression with it
  also awaits no deferred write (src/sql/routine/interpreter.cc:511).
Repeats: 3 of 3 runs; control 0 of 2. PostgreSQL 15 passes. The first two cases also show in 67159d07.
"""

import support
from commit_support import open_transaction, start_query_string

WITHDRAWAL = "UPDATE accounts SET balance = balance - 100 WHERE id = 1;"
EXPLICIT_ENTRY = "INSERT INTO entries VALUES (1, 2, -100, clock_timestamp());"
DEFAULT_ENTRY = "INSERT INTO entries VALUES (1, 2, -100);"


def list_cases(barrier):
    return {"a query string": f"BEGIN; {WITHDRAWAL} {barrier} {EXPLICIT_ENTRY} COMMIT",
            "a default": f"BEGIN; {WITHDRAWAL} {barrier} {DEFAULT_ENTRY} COMMIT",
            "a function": f"DO $$ BEGIN {WITHDRAWAL} {barrier} {EXPLICIT_ENTRY} END $$",
            "a variable": f"""DO $$ DECLARE posted timestamptz; BEGIN {WITHDRAWAL} {barrier} posted := clock_timestamp();
                INSERT INTO entries VALUES (1, 2, -100, posted); END $$""",
            "a loop": f"""DO $$ DECLARE posted timestamptz; BEGIN
                FOR account IN REVERSE 8..1 LOOP UPDATE accounts SET balance = balance - 100 WHERE id = account; END LOOP;
                {barrier} posted := clock_timestamp(); INSERT INTO entries VALUES (1, 2, -100, posted); END $$"""}


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        # A utility statement waits for the results of the earlier statements.
        for name, text in list_cases("SET LOCAL lock_timeout = 0;" if is_control else "").items():
            connection.execute("""
                DROP TABLE IF EXISTS accounts, entries;
                CREATE TABLE accounts (id int PRIMARY KEY, balance int);
                CREATE TABLE entries (account int, id int, amount int, posted_at timestamptz DEFAULT clock_timestamp(), PRIMARY KEY (account, id));
                INSERT INTO accounts SELECT id, CASE id WHEN 1 THEN 0 ELSE 100 END FROM generate_series(1, 8) id""")
            with open_transaction(cluster.urls[1], "UPDATE accounts SET balance = balance + 100 WHERE id = 1") as holder:
                future = start_query_string(connection, text)
                holder.execute("INSERT INTO entries VALUES (1, 1, 100)")
                holder.execute("COMMIT")
            sqlstate = future.result(40).sqlstate
            balances = [row[0] for row in connection.execute("SELECT sum(amount) OVER (ORDER BY posted_at) FROM entries ORDER BY posted_at")]
            if sqlstate or balances != [100, 0]:
                violations.append(f"with {name} (SQLSTATE {sqlstate}), the running balances are {balances}, expected [100, 0]")
    return violations


support.run_reproduction(reproduce)
