# A cast to a domain in an index keeps the constraints that the domain had when the index was created

Found by the model that fixed [the same bug in defaults](../ddl/stored_domain_cast_is_stale.md).

- Severity: wrong
- Trigger: plain use. ALTER DOMAIN after CREATE INDEX (--control creates the index last).
- Promise: D17, D12, Q1
- Expected: as in PostgreSQL 15, an INSERT is subject to the domain's current checks.
- Got: the dropped check still rejects 200, and the added check does not reject -2.
- Cause: BindStoredExpression (src/sql/binder/binder.cc) expands the cast into the domain's checks without the domain's ID, so that the index
equals the expressions of queries. ALTER DOMAIN and DROP DOMAIN therefore do not find it.

Fix: the index keeps only the operand and the domain's ID, so an entry never depends on a constraint. `StoreTable()` derives the
checks, which a write of the columns and `CREATE INDEX` evaluate, and the expressions that queries match. As in PostgreSQL, `ALTER
DOMAIN` does not validate such rows, and `DROP DOMAIN` needs `CASCADE`. An index of an earlier release has no ID, and must be
created again. `tests/sql/cases/domains.sql` has further cases.

Commit 1f842e76 kept the domain's ID in the index, expanded the cast again on `ALTER DOMAIN`, and validated the rows. It was reverted because it caused
[a worse bug](../constraints/domain_check_in_index_rejects_valid_rows.md) and [a wrong index name](../constraints/index_on_domain_cast_has_internal_name.md):
a domain's check need not be immutable, but an index expression must be, because a `DELETE` computes the entry again.

Test: `tests/regressions/ddl/indexed_domain_cast_is_stale.py`.
