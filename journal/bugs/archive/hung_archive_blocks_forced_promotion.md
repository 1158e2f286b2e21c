# If the archive's volume hangs while a standby applies a large transaction, `snapshard_force_promotion()` never returns

Found at 3f5e11b6 by a model-run tester of the operator's tools (hang, rare fault).

Result: it waits for as long as the volume hangs, as a hard NFS mount does after the loss of its server.

Cause: Follower::ApplyBatch() (src/standby/follower.cc) locks the Progress row, and then WriteRows() reads a transaction above batch_size from the archive again (WriteReader::ReadWritesAgain()). That read has no timeout, and SealProgress() waits for the row lock. From reading: no other coordinator can take over either, and on a slow archive the call waits for the whole transaction.

Fix: a promotion first redefines the marker in a transaction that takes no lock. A follower watches the marker while it reads rows, and then aborts its batch without awaiting the read. That adds one commit to a promotion.
Another coordinator still cannot take over from a follower whose read hangs in a batch; restart that follower's coordinator.

Test: `tests/regressions/archive/hung_archive_blocks_forced_promotion.py`.
