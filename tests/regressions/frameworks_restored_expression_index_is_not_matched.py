"""After a PostgreSQL dump is restored, a unique index on lower(email) of a varchar column matches no ON CONFLICT (lower(email)), and no lookup uses it.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q1, Q6, D13
Expected: as in PostgreSQL 15, the upsert updates the existing row, and WHERE lower(email) = '...' uses the index.
Got: 42P10, "there is no unique or exclusion constraint matching the ON CONFLICT specification", and a scan of the table on every group.
Cause: PostgreSQL's pg_dump, and ActiveRecord's schema.rb from it, write the key as lower((email)::text). src/sql/expression/coercion.cc:161 removes
  the varchar-to-text cast of an argument only if it is implicit, and IsSameKey (implication.cc:105) skips such a cast only at the root.
  The same 42P10 follows the restore of a key (a || b), or of a predicate with LIKE or lower(), on varchar columns.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support

UPSERT = """INSERT INTO accounts VALUES (2, 'ANNA@example.org', 5)
            ON CONFLICT (lower(email)) DO UPDATE SET balance = accounts.balance + excluded.balance"""


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, email character varying(254), balance int)")
        connection.execute("INSERT INTO accounts VALUES (1, 'anna@example.org', 10)")
        index_key = "lower(email)" if is_control else "lower((email)::text)"
        connection.execute(f"CREATE UNIQUE INDEX accounts_email ON public.accounts USING btree ({index_key})")
        try:
            connection.execute(UPSERT)
        except psycopg.errors.InvalidColumnReference as error:
            violations.append(f"the upsert failed with {error.sqlstate}: {error}")
        plan = [line for line, in connection.execute("EXPLAIN SELECT * FROM accounts WHERE lower(email) = 'anna@example.org'")]
        if not any("accounts_email" in line for line in plan):
            violations.append(f"the lookup does not use the index accounts_email: {plan}")
    return violations


support.run_reproduction(reproduce)
