"""At READ COMMITTED, COPY FROM gives 40001 if its trigger reads without a lock and writes a row that another transaction has written meanwhile.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: I4 (COPY is in no row of read-committed.md's "Errors that remain")
Expected: as in PostgreSQL, COPY waits for the row and commits. The same rows in an INSERT do so.
Got: 40001 "the statement cannot be repeated". So does a COPY whose trigger waits for DDL, and an UPDATE whose trigger has raised 64 KiB of notices.
Cause: src/coordinator/session/query/query_execution.cc:408 forbids the repetition of a statement with a row source, and the triggers share its
  snapshot. A search by a secondary unique key, or any query in the trigger, counts as an unlocked read.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, iban text UNIQUE, balance int);
INSERT INTO accounts VALUES (1, 'a', 0);
CREATE TABLE entries (id int PRIMARY KEY, iban text, amount int);
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE accounts SET balance = balance + NEW.amount WHERE iban = NEW.iban; RETURN NULL; END $$;
CREATE TRIGGER post_entry AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post_entry();
"""


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        holder, loader = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA)

        def copy_entry():
            with loader.cursor().copy("COPY entries FROM STDIN") as copy:
                copy.write_row((2, "a", 10))

        error = isolation_support.run_beside_holder(
            holder, "INSERT INTO entries VALUES (1, 'a', 10)", lambda: isolation_support.get_sql_state(copy_entry), is_control)
        balance = support.fetch_value(holder, "SELECT balance FROM accounts")
        return [f"COPY gave {error}; the balance is {balance}, expected 20"] if error or balance != 20 else []


support.run_reproduction(reproduce)
