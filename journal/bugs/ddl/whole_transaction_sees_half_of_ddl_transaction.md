# An autocommit UPDATE that waits for a row uses the holder's new row with the view that the holder has replaced, and stores a wrong balance

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P2, D1, C15
- Expected: one transaction converts a balance of 10 and a fee of 1 to cents, so the balance after the fee is 900, or the UPDATE gets 40001.
- Got: 999, which neither order of the two transactions gives.
- Cause: the whole transaction accepts the newer row and keeps its old catalog. src/coordinator/transaction/distributed_transaction.cc:272-273
has the manager check the whole catalog only if the start was provisional or a system table was read. Otherwise it checks only the
accessed tables, and no view or schema. ALTER SCHEMA ... RENAME in place of the view gives 999 too.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: every commit under an unconfirmed snapshot has the manager check the whole catalog. Unrelated DDL then costs such a transaction a retry.

Test: `tests/regressions/ddl/whole_transaction_sees_half_of_ddl_transaction.py`.
