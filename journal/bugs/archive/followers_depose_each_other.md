# Two coordinators of a standby can depose each other without end

Found by a model from reading the code. A follower takes over when the other has committed nothing for 2 to 4 s, and committed empty batches while its new reader replayed. Each of those failed the other's slow batch, which then took over in the same way.

Fix: a batch without steps commits only at the end of the archive. During a long replay, several coordinators therefore read the archive at once.

Test: `StandbyTest.CommitsNoEmptyBatchDuringAReplay` checks that rule. The endless alternation itself was not reproduced.
