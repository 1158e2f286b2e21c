"""Loaded into PostgreSQL, a pg_dump lacks a unique index on a cast to a domain with a check.

Severity: promise
Trigger: plain use
Promise: C3
Expected: the dump has the cast, and the index exists in PostgreSQL.
Got: CREATE UNIQUE INDEX gives 42883, "function snapshard_check_domain(...) does not exist".
Cause: an index stores the expanded check (see ddl/indexed_domain_cast_is_stale), and pg_get_indexdef() prints that function call.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operations_support
import operator_support
import support

QUERY = "SELECT count(*) FROM pg_class WHERE relname = 'users_email'"


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            f"CREATE DOMAIN email_address AS text {'' if is_control else 'CHECK (length(VALUE) > 2)'}",
            "CREATE TABLE users (id int PRIMARY KEY, email text)",
            "CREATE UNIQUE INDEX users_email ON users ((lower(email)::email_address))"])
        errors = operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        expected, actual = (operator_support.fetch_outcome(url, QUERY) for url in (cluster.urls[0], target_url))
    return errors + ([] if actual == expected else [f"in PostgreSQL, {QUERY} returns {actual}; expected {expected}"])


support.run_reproduction(reproduce)
