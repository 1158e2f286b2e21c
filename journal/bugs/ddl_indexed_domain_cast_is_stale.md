# A cast to a domain in an index keeps the constraints that the domain had when the index was created

Found by the model that fixed [the same bug in defaults](ddl_stored_domain_cast_is_stale.md).

- Severity: wrong
- Trigger: plain use. ALTER DOMAIN after CREATE INDEX (--control creates the index last).
- Promise: D17, D12, Q1
- Expected: as in PostgreSQL 15, an INSERT is subject to the domain's current checks.
- Got: the dropped check still rejects 200, and the added check does not reject -2.
- Cause: BindStoredExpression (src/sql/binder/binder.cc) expands the cast into the domain's checks without the domain's ID, so that the index
equals the expressions of queries. ALTER DOMAIN and DROP DOMAIN therefore do not find it.

Fix: none yet. Recreating the index gives it the current constraints.

Commit 1f842e76 kept the domain's ID in the index, expanded the cast again on `ALTER DOMAIN`, and validated the rows. It was reverted because it caused
[a worse bug](archives_domain_check_in_index_rejects_valid_rows.md) and [a wrong index name](archives_index_on_domain_cast_has_internal_name.md):
a domain's check need not be immutable, but an index expression must be, because a `DELETE` computes the entry again.
An untried alternative is to keep only the operand in the index, and to evaluate the domain's constraints with the table's checks.

Test: `tests/regressions/ddl_indexed_domain_cast_is_stale.py`.
