# With FORCE ROW LEVEL SECURITY, the BEFORE trigger of a cascade sees no rows

Found by a model-run tester of the fixes for privileges and definitions, in a comparison with PostgreSQL 15 and 3f5e11b6 (wrong, rare use; a regression that was never released). The test's docstring has the promise, the symptom and the cause.

Fix: within a referential action, `AccessContext::ignores_forced_row_security` exempts a table's owner from its policies, as in PostgreSQL.

Test: `tests/regressions/security/referential_action_obeys_forced_row_security.py`.
