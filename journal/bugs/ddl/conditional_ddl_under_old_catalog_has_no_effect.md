# CREATE UNIQUE INDEX IF NOT EXISTS commits without an index, if another transaction dropped that index after the snapshot

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: D4, D10, Q1
- Expected: 40001 for the later of the two DDL transactions, or the index exists after its commit.
- Got: both commit, and duplicate keys are accepted.
- Cause: a statement that changes nothing in the snapshot's catalog has no affected table, so it takes no lock
(src/sql/ddl/ddl_steps.cc:74-80), and its commit is not validated (src/coordinator/session/state/transaction_block.cc:244).
SET NOT NULL (src/sql/ddl/table_alteration.cc:190) and the other callers of SkipOrFail() return in the same way.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a statement without a change locks its table in SHARE UPDATE EXCLUSIVE mode, runs again on the newest catalog, and fails with 40001 if
it has an effect there. That costs it up to three round trips to the manager.

Test: `tests/regressions/ddl/conditional_ddl_under_old_catalog_has_no_effect.py`.
