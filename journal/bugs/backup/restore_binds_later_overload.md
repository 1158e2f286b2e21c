# A restore that exits with 0 binds a check, a default or a view to an overload that was created after it, so they change their meaning

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: a call of an overloaded routine is printed with casts to its parameters' types, and a built-in function with its schema if a routine has its name. Overload resolution ignored domains, so that even a cast selected the older of `fee(cents)` and `fee(bigint)`; it now prefers the argument's domain, and then the base type. No cost.

Test: `tests/regressions/backup/restore_binds_later_overload.py`.
