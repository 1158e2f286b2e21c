# pg_xact_status() reports "committed" for transaction IDs that no transaction took, in a period in which every transaction rolled back

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G14, P5
- Expected: No ID of the period is "committed"; PostgreSQL reports an ID without a commit as "aborted".
- Got: About 100 IDs among those of 1,500 rolled back transactions are "committed". docs/guarantees.md lists this as an exception.
- Cause: src/coordinator/transaction/manager_proxy.cc:314 finishes the IDs that the pool took ahead of use with CommitReadOnly().
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the proxy aborts the IDs that no transaction took. Each takes one or two bytes in the manager's abort set.

Test: `tests/regressions/transactions/xact_status_committed_for_unused_ids.py`.
