# After ALTER DOMAIN ... RENAME, ON CONFLICT no longer finds a unique index on a cast to that domain

Found by the model-run tests of the area `archives`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use (--control does not rename).
- Promise: Q6, D17
- Expected: INSERT 0 0, as in PostgreSQL 15.
- Got: 42P10.
- Cause: AddDomainChecks (src/sql/catalog/user_types.cc) puts the domain's name into each check as a constant. A rename leaves the old name in the
index, so InferArbiters finds its key different from the statement's. 1f842e76 updates the checks only for the other forms of ALTER DOMAIN.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the comparison ignores a domain's checks, which do not change the value, so it also survives a change of constraints.
Unlike in PostgreSQL, a conflict target without the cast matches the index too.

Test: `tests/regressions/constraints/domain_rename_breaks_upsert.py`.
