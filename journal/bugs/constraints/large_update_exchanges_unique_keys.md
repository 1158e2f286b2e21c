# Two rows can exchange their unique keys in an UPDATE whose changed keys exceed work_mem

Found by the model-run tests of the area `ordering`.

- Severity: promise, minor
- Trigger: plain use
- Promise: Q1
- Expected: 23505, as in PostgreSQL 15.
- Got: the statement succeeds. Its final rows are unique.
- Cause: KeyCycleOperator (src/sql/executor/key_cycle_operator.cc) ignores the rows beyond its memory budget.

It stayed open at first. A search for cycles on disk, which every large update of a key would pay for, has not been tried.

Since then, unique keys are [checked at the end of the statement](../../statement-order.md), and the test expects success.

Test: `tests/regressions/constraints/large_update_exchanges_unique_keys.py`.
