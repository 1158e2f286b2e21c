# ON CONFLICT fails at an indexed cast to a domain, for a proposed row that it does not insert

Found by the model-run tests of the area `schemas`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1, Q6, D17
- Expected: the debit is applied, as in PostgreSQL 15 and in 7fa759d. Only the arbiter's keys are computed for the proposed row.
- Got: 23514.
- Cause: since 18ff9ae1, StoredTable::CheckRow() evaluates IndexDefinition::domain_checks, and it runs before the conflict test.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the conflict test checks only the casts of its arbiter. The write of a row checks those of all indexes.

Test: `tests/regressions/constraints/upsert_checks_index_domain_of_proposed_row.py`.
