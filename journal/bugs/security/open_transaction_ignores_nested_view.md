# An open transaction ignores the restriction of a nested view

Found by a model-run tester of the fixes for privileges and definitions, in a comparison with PostgreSQL 15 and 3f5e11b6 (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the binder records the use of a nested view for the statement's role too. Cost: more open transactions get 40001 after `CREATE OR REPLACE VIEW`.

Test: `tests/regressions/security/open_transaction_ignores_nested_view.py`.
