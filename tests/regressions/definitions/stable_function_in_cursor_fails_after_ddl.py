"""At READ COMMITTED, a report's cursor gives 40001 after a REFRESH, GRANT or CREATE INDEX on a table that its stable function reads.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: I3, I4, D1 ("queries keep their snapshot's definitions"), F10
Expected: all rows under the snapshot of DECLARE, as at the default level.
Got: 40001 "due to a concurrent schema change" at the next FETCH, in a transaction that only reads. Beside a loop of REFRESH, so does a
  cursor whose function is in a row-level security policy, and a plain query that calls a volatile function as well.
Cause: src/coordinator/session/routine/routine_frame.cc:253 (StartStableQuery) plans the function's query under the catalog of the transaction's
  latest statement instead of the cursor's, and fails if the table's definition is newer than the cursor's snapshot.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import isolation_support
import support

SCHEMA = """
CREATE ROLE auditor;
CREATE TABLE rates (id int PRIMARY KEY, rate int);
INSERT INTO rates VALUES (1, 2);
CREATE MATERIALIZED VIEW current_rates AS SELECT * FROM rates;
CREATE FUNCTION convert_amount(amount int) RETURNS int LANGUAGE sql STABLE AS
    'SELECT amount * rates.rate * current_rates.rate FROM rates JOIN current_rates USING (id)';
CREATE TABLE entries AS SELECT id, 1 AS amount FROM generate_series(1, 3000) id;
"""
DDL_STATEMENTS = ["REFRESH MATERIALIZED VIEW CONCURRENTLY current_rates", "GRANT SELECT ON rates TO auditor", "CREATE INDEX ON rates (rate)"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute(SCHEMA)
        administrator.execute("CREATE UNIQUE INDEX ON current_rates (id)")
        reader = isolation_support.connect_at_level(cluster.urls[0], "repeatable read" if is_control else "read committed")
        for ddl in DDL_STATEMENTS:
            reader.execute("BEGIN; DECLARE report CURSOR FOR SELECT convert_amount(amount) FROM entries")
            rows = reader.execute("FETCH 10 FROM report").fetchall()
            administrator.execute(ddl)
            reader.execute("SELECT count(*) FROM entries")
            try:
                rows += reader.execute("FETCH ALL FROM report").fetchall()
                if rows != [(4,)] * 3000:
                    violations.append(f"after {ddl}, the cursor returned {len(rows)} rows with the values {set(rows)}, expected 3000 of 4")
            except psycopg.Error as error:
                violations.append(f"after {ddl}, FETCH gave {error.sqlstate} ({error.diag.message_primary})")
            reader.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
