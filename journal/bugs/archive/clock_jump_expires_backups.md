# A forward jump of the manager primary's clock expires base backups early

Found by a model from reading the code. Only the wall clock decided their age.

Fix: a backup must also have reached the retention on the steady clock. The age at which a primary first sees it counts at most one `archive_backup_interval_s` between two backups,
so a jump advances an expiry by at most that interval. After a long stop, backups expire later than before. A last backup whose time is in the future no longer postpones the next.

Test: `BaseBackupTest.AJumpOfTheWallClockDoesNotEndTheRetention`.
