# A cast to a domain in a default keeps the domain's old constraints, so a value that the domain forbids is stored

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D17, D12, Q1
- Expected: 23514 from the INSERT, as in PostgreSQL, or a refusal of the DDL.
- Got: the INSERT stores 5, although SELECT 5::amount fails with 23514.
- Cause: the binder expands the cast into the domain's current checks, and the table stores that expansion.
src/sql/ddl/domains.cc:69-75 and 88-102 renew only the checks of columns whose type is the domain.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: in a default, a check or a generated column, the cast keeps its domain's ID. `ALTER DOMAIN` expands it again, and `DROP DOMAIN`
finds it. A cast that an earlier release stored keeps the constraints of its creation.
`tests/sql/cases/domains.sql` has further cases.

Test: `tests/regressions/ddl/stored_domain_cast_is_stale.py`.
