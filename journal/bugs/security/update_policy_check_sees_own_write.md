# A role makes itself an administrator despite a policy's WITH CHECK, because the policy's function sees the update that it checks

Found at 78f3819f by a model-run tester of the area `clients` (security, plain use), in a comparison with PostgreSQL 15. 3f5e11b6 has it too.

Symptom: UPDATE, ON CONFLICT DO UPDATE and MERGE succeed although the policy forbids the new row. Conversely, a permitted transfer of a row to another owner gets 42501.

Cause: AddFollowUps() in src/sql/planner/row_changes.cc:401 adds the filter with `update_check` above the WriteRow node, and a volatile function's query awaits and reads the statement's writes.

Fix: a check that calls a routine precedes the write, in `AddOldRowWrite()`. The rows are locked first, as for a `BEFORE` trigger, so that a row which the write would skip is not checked. A model-run comparison of 1,278 cases with PostgreSQL 15 covered this fix and two related ones.

Cost: one more round trip for each batch of such an update, or for each row if the routine is volatile.

Test: `tests/regressions/security/update_policy_check_sees_own_write.py`.
