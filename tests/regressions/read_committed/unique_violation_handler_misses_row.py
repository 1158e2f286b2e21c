"""At READ COMMITTED, a trigger's handler for unique_violation does not find the existing row, so an increment is lost or NULL is stored.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: I1, I2; "A READ COMMITTED statement has the result that it would have under one snapshot" (src/coordinator/transaction/README.md)
Expected: as in PostgreSQL, and as without the third transaction's lock, the handler's UPDATE or SELECT finds the row that caused the violation.
Got: both insertions commit, but the total counts only one; a get-or-create function returns NULL, which is stored.
  Without any pause or foreign key, 8 clients that insert through such a trigger lost 43 of 5,582 increments in 4 s.
  Autocommit calls of such a function, which are whole transactions, lost 2 of 5,344.
Cause: src/datanode/request_access.cc:450 (Insert). If another transaction holds any lock on the existing row, as a foreign key check does,
  ReadUnmodifiedLockedRow() reports the duplicate without comparing its version with the snapshot. So the run does not count as outdated and is
  not repeated, and the function continues under the statement's snapshot, which lacks the row. ProbeRow() makes that comparison.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support

SCHEMA = """
CREATE TABLE totals (account int PRIMARY KEY, amount int);
CREATE TABLE remarks (id int PRIMARY KEY, account int REFERENCES totals);
CREATE TABLE entries (id int PRIMARY KEY, account int, amount int, delay_s float);
CREATE FUNCTION add_to_total() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_sleep(NEW.delay_s);
    BEGIN
        INSERT INTO totals VALUES (NEW.account, NEW.amount);
    EXCEPTION WHEN unique_violation THEN
        UPDATE totals SET amount = amount + NEW.amount WHERE account = NEW.account;
    END;
    RETURN NULL;
END $$;
CREATE TRIGGER add_to_total AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_to_total();

CREATE TABLE tags (id serial PRIMARY KEY, name text UNIQUE);
CREATE TABLE posts (id int PRIMARY KEY, tag_id int REFERENCES tags);
CREATE FUNCTION get_tag_id(tag_name text, delay_s float) RETURNS int LANGUAGE plpgsql AS $$
DECLARE tag_id int;
BEGIN
    PERFORM pg_sleep(delay_s);
    INSERT INTO tags (name) VALUES (tag_name) RETURNING id INTO tag_id;
    RETURN tag_id;
EXCEPTION WHEN unique_violation THEN
    RETURN (SELECT id FROM tags WHERE name = tag_name);
END $$;
"""
# A statement with an ID and a delay, one that locks the row which it creates, a query, and its expected value.
CASES = [
    ("INSERT INTO entries VALUES ({}, 7, 10, {})", "INSERT INTO remarks VALUES (1, 7)", "SELECT amount FROM totals", 20),
    ("INSERT INTO posts VALUES ({}, get_tag_id('sql', {}))", "INSERT INTO tags (name) VALUES ('sql') ON CONFLICT (name) DO UPDATE SET name = 'sql'",
     "SELECT count(tag_id) FROM posts", 2),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        fast_writer, slow_writer, holder = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(3))
        holder.execute(SCHEMA)
        for insertion, lock_sql, query, expected_value in CASES:
            slow_result = executor.submit(slow_writer.execute, insertion.format(1, 1))
            time.sleep(0.3)
            fast_writer.execute(insertion.format(2, 0))
            holder.execute(f"BEGIN; {'SELECT 1' if is_control else lock_sql}")
            time.sleep(1.5)
            holder.execute("COMMIT")
            slow_result.result(timeout=30)
            value = support.fetch_value(holder, query)
            if value != expected_value:
                violations.append(f"after two commits of {insertion.format('...', '...')}, {query} is {value}, expected {expected_value}")
    return violations


support.run_reproduction(reproduce)
