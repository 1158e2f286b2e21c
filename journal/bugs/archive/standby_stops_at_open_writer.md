# A writer that is open from the base backup until after a standby's creation stops the standby

Found by a model from reading the code. Its first rows may precede the log that the standby reads.

Fix: at such a commit, the standby reads that transaction's records from the last base backup that precedes its ID, or from the start of the log. It applies nothing else meanwhile.
It still stops if the archive lacks that log, as for a writer that began before the continuous backup.

Test: `StandbyTest.AppliesACommitThatBeganBeforeItsBaseBackup`.
