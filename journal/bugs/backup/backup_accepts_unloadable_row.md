# A backup exits with 0 although COPY FROM refuses one of its rows

Suspected by a model that read the code, and reproduced on 0dd6aaf.

- Severity: loss
- Trigger: plain use
- Promise: O17, O19
- Expected: the backup is complete, names the row, and exits with 1.
- Got: it exits with 0, and the restore omits the row, whose text exceeds 256 MiB.
- Cause: a backup checked its statements, but not its rows.

Fix: `COPY TO` with `BACKUP` parses each value that it writes, compares it, and checks the row's sizes. A warning follows each row that fails, and the
backup names it. That also covers values that only an earlier release could store, such as a timestamp rounded beyond the maximum.

Test: `tests/regressions/backup/backup_accepts_unloadable_row.py`.
