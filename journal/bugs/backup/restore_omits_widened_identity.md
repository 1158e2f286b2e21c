# A restore of a backup of either release omits a table and its rows if its identity sequence is wider than the column

Found by a model-run test.

- Severity: loss
- Trigger: operator action
- Promise: O22, O24
- Expected: the restore exits with 0, with the source's rows, and the bounds and positions of its sequences.
- Got: "MAXVALUE (2147483647) is out of range for sequence data type smallint", exit status 1, and no table.
- Cause: the releases print the bounds of an identity sequence without its type, which then defaults to the column's.

Fix: the restore adds `AS integer` or `AS bigint` to an identity sequence whose bounds exceed its column's type. Current backups
state the type and are not changed. The original type is unknown, so a sequence gets the narrowest one that holds its bounds.

Test: `tests/regressions/backup/restore_omits_widened_identity.py`.
