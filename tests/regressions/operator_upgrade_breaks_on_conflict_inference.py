"""An upsert that names a partial or expression index works in 0.1.0, and always fails with 42P10 after the upgrade.

Open: see the known issues in README.md.
Severity: promise
Trigger: operator action
Promise: O24, Q6
Expected: the same INSERT ... ON CONFLICT succeeds after the upgrade.
Got: 42P10 "there is no unique or exclusion constraint matching the ON CONFLICT specification", if the index compares a date with a timestamp,
or casts an interval or a "char" to text. The automatic rebuild does not end it. The first two also fail after a restore of the 0.1.0 backup.
Cause: InferArbiters (src/sql/binder/bind_insert.cc:217) compares the stored expression with a newly bound one, and these casts now bind to other
functions: src/sql/expression/resolver.cc:59, src/sql/functions/registry.cc:19 and src/sql/functions/casts.cc:103.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import operator_support
import support

TARGETS = ["(id) WHERE due_date > paid_at", "((period::text))", "((kind::text))"]


def reproduce(is_control):
    with operator_support.start_released_cluster(False, group_count=1, coordinator_count=1) as cluster:
        upserts = []
        for number, target in enumerate(TARGETS):
            upserts.append(f"INSERT INTO invoices{number} VALUES (1, '2020-01-02', '2020-01-01', '1 day', 'a') ON CONFLICT {target} DO NOTHING")
            operator_support.run_statements(cluster.urls[0], [
                f'CREATE TABLE invoices{number} (id int, due_date date, paid_at timestamp, period interval, kind "char")',
                f"CREATE UNIQUE INDEX ON invoices{number} {target}", upserts[-1], upserts[-1]])
        if not is_control:
            operator_support.upgrade_cluster(cluster)
        time.sleep(5)
        return [f"{upsert}: {outcome}" for upsert in upserts if (outcome := operator_support.fetch_outcome(cluster.urls[0], upsert))]


support.run_reproduction(reproduce)
