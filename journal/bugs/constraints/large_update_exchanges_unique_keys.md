# Two rows can exchange their unique keys in an UPDATE whose changed keys exceed work_mem

Found by the model-run tests of the area `ordering`.

- Severity: promise, minor
- Trigger: plain use
- Promise: Q1
- Expected: 23505, as in PostgreSQL 15.
- Got: the statement succeeds. Its final rows are unique.
- Cause: KeyCycleOperator (src/sql/executor/key_cycle_operator.cc) ignores the rows beyond its memory budget.

Fix: none. A search for cycles on disk, which every large update of a key would pay for, has not been tried.

Test: `tests/regressions/constraints/large_update_exchanges_unique_keys.py`.
