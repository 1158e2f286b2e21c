# A backup exits with 0, but its restore changes generated values and loses the keys on them

Suspected by a model that read the code, and reproduced on 0dd6aaf.

- Severity: loss
- Trigger: operator action
- Promise: O17, O19
- Expected: the restored rows equal the source's, and every key is valid.
- Got: after an upgrade from 0.1.0, the restore omits a unique key and leaves a foreign key `NOT VALID`.
- Cause: a backup had no generated columns, and the restore computed them with newer functions.

Fix: `COPY` with `BACKUP` saves and loads the stored values, in backup format 2. A backup exits with 1 while an index has not been rebuilt. If a restore's
`CREATE TABLE` is rejected, it repeats it without the generation expressions, and so keeps the rows.

Test: `test_an_upgrade_keeps_definitions` in `tests/cluster/test_released_definitions.py`, and `test_rejected_definitions_cost_no_other_rows` in `tests/cluster/test_backup.py`.
