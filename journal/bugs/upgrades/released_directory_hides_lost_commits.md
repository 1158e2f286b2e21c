# The uncommitted log entries in a directory of an earlier release hide the loss of later commits, so its group serves half a transfer

Suspected by a model from the code, and then reproduced on 7fa759d.

- Severity: wrong
- Trigger: operator action. A data primary's directory is saved with uncommitted entries before an upgrade, and is later the group's only one.
- Promise: G1, G3, P2
- Expected: the primary exits with XX001, "has lost committed writes", as it does without the upgrade (--control).
- Got: the group serves, and the total of the accounts has changed.
- Cause: Primary::CheckRegistration() compared only log indexes, and no terms, for a log without a RegistrationRecord.

Fix: the logged term 0 is compared like any other, at a primary's registration and for a commit whose vote precedes that. The exception was needless: the
commits of earlier releases record no term, so the managers require one only after the group has logged it. Other tests: `ManagerStateTest`.

Test: `tests/regressions/upgrades/released_directory_hides_lost_commits.py`.
