# If only the primary of an idle group cannot write to the archive, no base backup completes

Suspected from a model's reading, and reproduced in a model-run test (promise, rare fault).

Result: `archive backup` had not ended after 60 s. After one commit it completes.

Cause: a standby writes base backups only once it has taken over the uploads, which it does only if the archive lacks an entry of its log.

Fix: a data primary whose uploads or base backups fail logs an entry without effect. A standby then takes over as usual.

Cost: at most one such entry a minute, by default. A primary whose request to the archive hangs without an error logs none.

Test: `tests/regressions/archive/idle_group_never_gets_base_backup.py`.
