"""A transaction that has run any query fires the old body of a trigger function after its replacement has committed, and commits without an error.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: D4: writing under an outdated definition gives 40001. F6, Q1: triggers fire as in PostgreSQL.
Expected: The migration makes the trigger maintain a total, and computes the total of the existing rows. A later INSERT then updates the total, as
    in PostgreSQL at REPEATABLE READ, or gets 40001, as it does if the migration creates the trigger anew or has a LOCK TABLE.
Got: The INSERT commits under the old body, so the total lacks its amount for good. The window lasts as long as any older transaction.
Cause: src/coordinator/transaction/commit_request.cc:12: a commit depends on the definitions of its tables and roles, but not on the routines
    that ran. CREATE OR REPLACE FUNCTION changes a trigger's table only if `assigned_columns` changes. Functions that a writer calls
    itself, or through a default or a policy, probably behave alike. docs/functions.md and docs/triggers.md list no such difference.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support

FUNCTION = "CREATE OR REPLACE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {} RETURN NULL; END'"
TRIGGER = "CREATE TRIGGER post_entry AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post_entry()"


def check_migration(url, is_control):
    migrator, writer = support.connect(url), support.connect(url)
    migrator.execute(f"""CREATE TABLE entries (id int PRIMARY KEY, amount int); CREATE TABLE accounts (id int PRIMARY KEY, total int);
                         INSERT INTO accounts VALUES (1, 0); {FUNCTION.format("")}; {TRIGGER}; INSERT INTO entries VALUES (1, 10)""")
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts")
    migrator.execute(FUNCTION.format("INSERT INTO accounts VALUES (NEW.id, NEW.amount);")
                     + f"; DROP TRIGGER post_entry ON entries; {TRIGGER}" * is_control + "; UPDATE accounts SET total = (SELECT sum(amount) FROM entries)")
    try:
        writer.execute("INSERT INTO entries VALUES (2, 5); COMMIT")
    except psycopg.errors.SerializationFailure:
        pass
    total, expected_total = migrator.execute("SELECT (SELECT sum(total) FROM accounts), (SELECT sum(amount) FROM entries)").fetchone()
    return [] if total == expected_total else [f"the accounts' total is {total}, expected {expected_total}"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        return check_migration(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
