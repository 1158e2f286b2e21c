# ATTACH PARTITION marks a NOT VALID check as valid without reading the rows. The table then violates it, and its backup, which exits with 0, cannot be restored

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, rare use). The test's docstring has the promise and the symptom.

Cause: `InheritMembers()` gave an adopted check the state and the builder of the parent's.

Fix: a valid check cannot adopt a `NOT VALID` one (42P17). `cluster verify` evaluates the immutable checks of partitions, at the cost of one scan each.

Test: `tests/regressions/partitions/attach_takes_unvalidated_check_as_valid.py`.
