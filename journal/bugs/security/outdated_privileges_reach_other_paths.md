# Outdated privileges apply to views, definer functions and DDL

Found by a model that tried other inputs for related bugs, on 3f5e11b6. An open transaction read hidden rows through a replaced view, policy function or
`SECURITY DEFINER` function, through `pg_has_role()` in a policy, and from the errors of DDL.

Cause: only the grants of a client's own query were checked against the latest catalog.

Fix: a replaced definition that lends privileges gives 40001, as does DDL after a change of privileges. The privilege functions use the latest roles and grants.
Cost: a report gets 40001 after the replacement of a view whose tables its role cannot read in full.

Test: `tests/regressions/security/outdated_privileges_reach_other_paths.py`.
