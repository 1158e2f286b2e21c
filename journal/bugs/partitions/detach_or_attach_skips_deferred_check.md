# A transaction commits a row that violates a deferred foreign key if it then detaches the row's partition, or attaches its table

Found at 3f5e11b6 by the model-run tests of the area `design` (loss, rare use). The test's docstring has the promise and the symptom.

Cause: a pending check names its key by table and key ID, and both statements replace that key.

Fix: `CheckDdlKeepsPendingKeys()` gives 55006 if a table would leave the key under which its rows are checked.

Test: `tests/regressions/partitions/detach_or_attach_skips_deferred_check.py`.
