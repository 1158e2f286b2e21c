# If the members have already stopped, as by systemd, `cluster down` exits with 0 although the archive needs a base backup

Found by a model-run tester of the fixes for routines and the archive. It showed in a new cluster and after add-group, where `--latest` then failed. 78f3819f has it too; 3f5e11b6 was not run.

Cause: `StopArchivedCluster()` omits its check of the base backup if no member has `upload-pending`, which a member removes once its log is uploaded.

Fix: the check runs whenever the archive has a log of this cluster.

Test: `tests/regressions/archive/down_after_sigterm_hides_missing_backup.py`.
