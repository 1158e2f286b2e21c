"""Loaded into PostgreSQL, a pg_dump lacks each table that has GREATEST or LEAST in a check, a default or a generated column.

Severity: promise (the copy lacks the table and its rows; psql prints errors and exits with 0)
Trigger: plain use
Promise: C3
Expected: the dump has GREATEST(...) and LEAST(...), and PostgreSQL gets the tables, their rows and the index.
Got: CREATE TABLE and CREATE INDEX give 42883, "function greatest(integer, integer) does not exist".
Cause: both constructs are bound as calls, and FormatCall() (src/sql/expression/expression_format.cc) quotes a function name that is a
  keyword. PostgreSQL has no function "greatest" or "least".
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operations_support
import operator_support
import support

QUERIES = ["TABLE invoices", "TABLE discounts", "TABLE quotas", "SELECT count(*) FROM pg_class WHERE relname = 'friendships_pair'"]


def reproduce(is_control):
    greatest, least = ("COALESCE", "COALESCE") if is_control else ("GREATEST", "LEAST")
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            f"CREATE TABLE invoices (id int, total int, paid int, due int GENERATED ALWAYS AS ({greatest}(total - paid, 0)) STORED)",
            f"CREATE TABLE discounts (id int, price int, amount int, CHECK (amount <= {least}(price, 100)))",
            f"CREATE TABLE quotas (id int, amount int DEFAULT {greatest}(1, 2))",
            "CREATE TABLE friendships (first_id int, second_id int)",
            f"CREATE UNIQUE INDEX friendships_pair ON friendships ({least}(first_id, second_id), {greatest}(second_id, first_id))",
            "INSERT INTO invoices VALUES (1, 50, 20)", "INSERT INTO discounts VALUES (1, 50, 20)", "INSERT INTO quotas VALUES (1)"])
        violations = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        for query in QUERIES:
            expected, actual = (operator_support.fetch_outcome(url, query) for url in (cluster.urls[0], target_url))
            if actual != expected:
                violations.append(f"in PostgreSQL, {query} returns {actual}; expected {expected}")
    return violations


support.run_reproduction(reproduce)
