# One INSERT of several rows exceeds the quota of a policy's WITH CHECK, because the policy's function does not see the statement's earlier rows

Found at 78f3819f by a model-run tester of the area `clients` (security, plain use), in a comparison with PostgreSQL 15. 3f5e11b6 has it too.

Symptom: INSERT with VALUES, SELECT or ON CONFLICT, and MERGE, store any number of rows under a policy that allows two.

Cause: HasDependentCalls() in src/sql/planner/volatility.cc visits only the expressions of the plan's nodes, not the target's `insertion_check` and `update_check`. So `runs_row_by_row` stays false, and the filter checks a whole batch before its first row is written.

Fix: `HasDependentCalls()` also visits the policy checks and the trigger conditions of each target. Cost: such a statement runs one row at a time, as it does with any other volatile routine.

Test: `tests/regressions/security/insert_policy_check_misses_earlier_rows.py`.
