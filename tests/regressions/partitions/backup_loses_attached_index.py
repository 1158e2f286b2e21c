"""A backup does not keep which of two equal indexes of a partition ALTER INDEX ... ATTACH has attached.

Severity: wrong
Trigger: rare use
Promise: a restore has the source's definitions.
Expected: the same index belongs to the parent's, so that DROP INDEX of the parent's leaves the same one.
Got: the other one.
Cause: a restore attaches the first equal index of a partition, and ALTER INDEX ... ATTACH did not change their order.
"""

import support
import upgrade_support
from sql_support import execute_statement

ATTACHED_INDEXES = "SELECT inhrelid::regclass FROM pg_inherits WHERE inhparent = 'by_account'::regclass"


def reproduce(is_control):
    attached_name = "first_index" if is_control else "second_index"
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(f"""
            CREATE TABLE entries (year int, account int) PARTITION BY LIST (year);
            CREATE TABLE entries_2026 PARTITION OF entries FOR VALUES IN (2026);
            CREATE INDEX first_index ON entries_2026 (account);
            CREATE INDEX second_index ON entries_2026 (account);
            CREATE INDEX by_account ON ONLY entries (account);
            ALTER INDEX by_account ATTACH PARTITION {attached_name}""")
        violations = upgrade_support.check_round_trip(cluster, [])
        for url in (cluster.urls[0], upgrade_support.replace_database(cluster.urls[0], "restored")):
            if (actual := execute_statement(support.connect(url), ATTACHED_INDEXES)) != [attached_name]:
                violations.append(f"the attached indexes are {actual}; expected {attached_name}")
        return violations


support.run_reproduction(reproduce)
