"""At READ COMMITTED, a trigger or the next statement misses the rows of a FOR KEY SHARE holder or referencing writer for which it has waited.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: I5; read-committed.md: "If one of [the holders] has committed meanwhile", a statement that reads anything else "runs again under a new snapshot",
  and "the whole statement sees the transaction for which it has waited". Only guarantees.md exempts FOR KEY SHARE, from the 40001 of snapshot isolation.
Expected: as in PostgreSQL, where each query of a volatile function takes a snapshot: the account with a balance of 5 is not closed,
  the deletion of a post also deletes its comment, and the statement after the lock finds the holder's entry.
Got: the account is closed although the trigger has locked it FOR UPDATE before its check, the comment remains without its post,
  and the second statement of a whole transaction, or of a function that SELECT calls, changes no row.
Cause: src/datanode/transaction_table.cc:52 leaves no lock marker for kKeyShare, so CheckLockMarkers() (request_access.cc:327) requires no newer
  snapshot, and the run counts. A function within a run takes no new snapshot (routine_frame.cc:133), nor does a statement of a whole transaction
  that names its rows by their keys (statement_runner.cc:83), so nothing else shows them that commit.
  The reverse misses it too: a foreign key check that has waited for a FOR UPDATE holder reads no marker (request_access.cc:326).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, is_closed boolean);
INSERT INTO accounts VALUES (1, false), (2, false);
CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts, amount int);
CREATE FUNCTION check_closure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM accounts WHERE id = NEW.id FOR UPDATE;
    IF (SELECT sum(amount) FROM entries WHERE account = NEW.id) <> 0 THEN RAISE 'account % has a balance', NEW.id; END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER check_closure AFTER UPDATE OF is_closed ON accounts FOR EACH ROW EXECUTE FUNCTION check_closure();

CREATE TABLE posts (id int PRIMARY KEY);
INSERT INTO posts VALUES (1);
CREATE TABLE comments (id int PRIMARY KEY, subject_kind text, subject_id int);
CREATE FUNCTION delete_comments() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN DELETE FROM comments WHERE subject_kind = 'post' AND subject_id = OLD.id; RETURN NULL; END $$;
CREATE TRIGGER delete_comments AFTER DELETE ON posts FOR EACH ROW EXECUTE FUNCTION delete_comments();
"""
# The holder's statements, the waiter's statement, and a query that must count 0 rows.
CASES = [
    ("INSERT INTO entries VALUES (1, 1, 5)", "UPDATE accounts SET is_closed = true WHERE id = 1", "SELECT count(*) FROM accounts WHERE is_closed"),
    ("SELECT FROM posts WHERE id = 1 FOR KEY SHARE; INSERT INTO comments VALUES (1, 'post', 1)", "DELETE FROM posts WHERE id = 1",
     "SELECT count(*) FROM comments"),
    ("INSERT INTO entries VALUES (2, 2, 5)", "BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE; DELETE FROM entries WHERE id = 2; COMMIT",
     "SELECT count(*) FROM entries WHERE id = 2"),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        holder, waiter = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA)
        for holder_sql, waiter_sql, query in CASES:
            error = isolation_support.run_beside_holder(
                holder, holder_sql, lambda: isolation_support.get_sql_state(lambda: waiter.execute(waiter_sql)), is_control)
            row_count = support.fetch_value(holder, query)
            if row_count != 0 or (error and not error.startswith("P0001")):
                violations.append(f"{waiter_sql} gave {error or 'no error'}; {query} is {row_count}, expected 0")
    return violations


support.run_reproduction(reproduce)
