"""At SERIALIZABLE, a transaction that has checked that a key is free gets 23505 for it instead of 40001, so its client does not retry.

Severity: promise
Trigger: plain use
Promise: Q1; serializable.md and sql.md list no such difference
Expected: 40001, as in PostgreSQL, whose manual promises no unique violation to transactions that check first. No serial order gives 23505.
Got: 23505, for the next invoice number and for a user name that the transaction has just seen unused.
Cause: src/datanode/request_access.cc:457 (Insert) reports an existing row that is newer than the snapshot as a duplicate unless the transaction
  is whole. The reads of a SERIALIZABLE transaction are validated only at its commit, which it does not reach.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

SCHEMA = """
CREATE TABLE invoices (year int, number int, PRIMARY KEY (year, number));
CREATE TABLE users (id serial PRIMARY KEY, name text UNIQUE);
"""
# A query, and the insertion that uses its result.
CASES = [
    ("SELECT coalesce(max(number), 0) + 1 FROM invoices WHERE year = 2027", "INSERT INTO invoices VALUES (2027, {})"),
    ("SELECT CASE WHEN EXISTS (SELECT FROM users WHERE name = 'kim') THEN 'kim2' ELSE 'kim' END", "INSERT INTO users (name) VALUES ('{}')"),
]
# A query, another transaction's write, an insertion, and its SQLSTATE. In every second one, the insertion waits for that transaction.
INSERTION = "INSERT INTO users VALUES (2, 'bob')"
INTERLEAVINGS = [
    *[("SELECT FROM users WHERE id = 2", INSERTION, INSERTION, "40001")] * 2,
    *[("SELECT 1", INSERTION, INSERTION, "23505")] * 2,
    ("SELECT 1", INSERTION, "INSERT INTO users SELECT 2, 'eve' WHERE NOT EXISTS (SELECT FROM users WHERE id = 2)", "40001"),
    ("SELECT FROM users", INSERTION, "UPDATE users SET name = 'bob'", "40001"),
    ("SELECT FROM users", "UPDATE users SET name = name", "INSERT INTO users VALUES (1, 'eve')", "23505"),
    ("SELECT FROM users", INSERTION, "INSERT INTO users VALUES (3, 'eve'), (3, 'joe')", "23505"),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        first, second = (isolation_support.connect_at_level(cluster.urls[0], "serializable") for _ in range(2))
        first.execute(SCHEMA)
        for query, insertion in CASES:
            first.execute("BEGIN")
            first.execute(insertion.format(support.fetch_value(first, query)))
            if is_control:
                first.execute("COMMIT")
            second.execute("BEGIN")
            second_insertion = insertion.format(support.fetch_value(second, query))
            if not is_control:
                first.execute("COMMIT")
            error = isolation_support.get_sql_state(lambda: second.execute(second_insertion))
            second.execute("ROLLBACK")
            if error and not error.startswith("40001"):
                violations.append(f"{second_insertion} gave {error}, expected 40001")
        for index, (query, concurrent_write, insertion, expected) in enumerate([] if is_control else INTERLEAVINGS):
            first.execute("DELETE FROM users; INSERT INTO users VALUES (1, 'ann')")
            second.execute(f"BEGIN; {query}")
            error = isolation_support.run_beside_holder(
                first, concurrent_write, lambda: isolation_support.get_sql_state(lambda: second.execute(insertion)), commits_first=index % 2 == 0)
            second.execute("ROLLBACK")
            if not str(error).startswith(expected):
                violations.append(f"after {query} and a concurrent {concurrent_write}, {insertion} gave {error}, expected {expected}")
    return violations


support.run_reproduction(reproduce)
