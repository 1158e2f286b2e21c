# After ALTER DOMAIN adds a check with now(), a table with an index on a cast to that domain rejects valid inserts, updates and deletes

Found by the model-run tests of the area `archives`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use (--control compares with a constant instead of now()). A regression: 0dd6aaf accepts the statements.
- Promise: Q1, D12, D17
- Expected: as in PostgreSQL 15, the statements succeed, because all values are in the past.
- Got: ALTER DOMAIN succeeds, and then each statement fails with 23514, also the DELETE. A backup and `cluster verify` fail too.
- Cause: 1f842e76. DdlEditor::UpdateDomainUses (src/sql/ddl/domains.cc) copies the new check into the index expression without CREATE INDEX's test
for immutability. src/sql/executor/stored_table.cc:79 sends the session's settings only for checks, so now() is 2000-01-01 in the index.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: 1f842e76 is reverted, which reopens [a milder bug](../ddl/indexed_domain_cast_is_stale.md).

Test: `tests/regressions/constraints/domain_check_in_index_rejects_valid_rows.py`.
