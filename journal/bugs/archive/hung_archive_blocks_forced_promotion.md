# If the archive's volume hangs while a standby applies a large transaction, `snapshard_force_promotion()` never returns

Found at 3f5e11b6 by a model-run tester of the operator's tools (hang, rare fault).

Result: it waits for as long as the volume hangs, as a hard NFS mount does after the loss of its server.

Cause: Follower::ApplyBatch() (src/standby/follower.cc) locks the Progress row, and then WriteRows() reads a transaction above batch_size from the archive again (WriteReader::ReadWritesAgain()). That read has no timeout, and SealProgress() waits for the row lock. From reading: no other coordinator can take over either, and on a slow archive the call waits for the whole transaction.

Fix: none yet.

Test: `tests/regressions/archive/hung_archive_blocks_forced_promotion.py`.
