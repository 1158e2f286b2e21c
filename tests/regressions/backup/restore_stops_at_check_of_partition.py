"""A backup that exited with 0 cannot be restored if a partitioned table has a check that depends on the time.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: O22, "If a check depends on the time ... the restore still loads the rows. A check of a table or a domain that they violate becomes NOT VALID"
Expected: all rows, with the check NOT VALID, as for a table without partitions.
Got: `the restore is incomplete; repeat it on a new cluster: ... cannot change an inherited constraint of partition`. Each repetition stops there.
  The target lacks those rows, and all foreign keys, sequence positions, triggers, grants and logins.
Cause: kDefinitionQuery (src/backup/rejected_definitions.cc:14) lists the partition's copy of the check, whose DROP CONSTRAINT is refused.
  DropViolatedDefinition() takes that refusal for a changed outcome, repeats the DROP, and returns its error (line 148).
  Any other row that an inherited check or index rejects stops the restore in the same way.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import operator_support
import support
import upgrade_support

COLUMNS = "id bigserial, region int, expires_at timestamptz CHECK (expires_at > now()), PRIMARY KEY (id, region)"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [f"CREATE TABLE holds ({COLUMNS})"] if is_control else [
            f"CREATE TABLE holds ({COLUMNS}) PARTITION BY LIST (region)", "CREATE TABLE holds_1 PARTITION OF holds FOR VALUES IN (1)"])
        operator_support.run_statements(cluster.urls[0], [
            "INSERT INTO holds (region, expires_at) VALUES (1, now() + interval '1 s'), (1, now() + interval '1 day')"])
        time.sleep(1.1)
        return upgrade_support.check_round_trip(cluster, ["SELECT id FROM holds ORDER BY id", "SELECT nextval('holds_id_seq')"])


support.run_reproduction(reproduce)
