# A report's statement fails with 40001 on its first lost primary, if a canceled statement of that report met a failover long before

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: rare fault
- Promise: G7, L15
- Expected: only a statement that ran on two lost primaries in a row gets 40001. Here each statement loses one primary, and a read of
the group succeeds in between.
- Got: 40001 "lost the connection to the primary of group 0".
- Cause: src/coordinator/transaction/fragment_stream.cc:215 clears the transaction's recorded loss only if the resent request itself
returns a row. It stays if that request is canceled (here by statement_timeout under a savepoint; presumably also by LIMIT or EXISTS).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `PrimaryLosses` counts the losses of each command separately.

Test: `tests/regressions/transactions/earlier_failover_aborts_later_statement.py`.
