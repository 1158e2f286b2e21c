"""An INSERT ... SELECT that starts after an acknowledged CREATE OR REPLACE VIEW reads the old view, and reports success without a row.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P1, C6, C15
Expected: INSERT 0 1, as the view has a row from before the statement was sent.
Got: INSERT 0 0.
Cause: the whole transaction starts under the event loop's cached catalog. If it sends no locking request,
src/coordinator/transaction/distributed_transaction.cc:246-256 confirms the snapshot and commits read-only, without comparing the
catalog's version as TransactionBlock::ConfirmSnapshot() (src/coordinator/session/state/transaction_block.cc:148) does.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from ddl_support import open_sessions


def reproduce(is_control):
    with open_sessions() as (_, migration, writer):
        writer.execute("CREATE TABLE payouts (id int PRIMARY KEY); CREATE TABLE traffic (id int)")
        violations = []
        for payout_id in range(30):
            migration.execute("CREATE OR REPLACE VIEW settings AS SELECT false AS is_enabled")
            for _ in range(100):  # Only a busy event loop starts transactions provisionally.
                writer.execute("INSERT INTO traffic VALUES (1)")
            migration.execute("CREATE OR REPLACE VIEW settings AS SELECT true AS is_enabled")
            if is_control:
                time.sleep(0.3)
            if writer.execute(f"INSERT INTO payouts SELECT {payout_id} FROM settings WHERE is_enabled").rowcount != 1:
                violations.append(f"INSERT {payout_id} read the replaced view and stored no row")
        return violations


support.run_reproduction(reproduce)
