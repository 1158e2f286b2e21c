# An unnamed index on a cast to a domain is named "users_domain cast_idx", so DROP INDEX with PostgreSQL's name fails

Found by the model-run tests of the area `archives`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use (--control casts to varchar). A regression for a domain without constraints: 0dd6aaf chooses PostgreSQL's name.
- Promise: Q1, D13
- Expected: users_email_idx, as in PostgreSQL 15.
- Got: "users_domain cast_idx".
- Cause: since 1f842e76 the key is a call of the internal function "domain cast", whose name GetKeyName (src/sql/ddl/constraints.cc:47) uses.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: 1f842e76 is reverted; see [the bug that this reopens](../ddl/indexed_domain_cast_is_stale.md).
`GetKeyName()` also skips the checks of a domain with constraints, whose internal name it used.

Test: `tests/regressions/constraints/index_on_domain_cast_has_internal_name.py`.
