# A removed index rejected a READ COMMITTED update

Seed 840539 of `RandomReadCommittedTest` at 7a4642eb gave `23505` from an index that cannot have a duplicate. `ReadCommittedTest.RemovedIndexRejectsNoNewerVersion` failed before the fix.

**Cause.** A failed online build is removed without a table lock. An update that waited for its row meanwhile still had the old plan. Later writers no longer deleted their entries,
and the update met one of those. A transaction's first statement did not check its catalog again, because the manager does so at the commit. An error has no commit.
No valid index had a stale entry, and 67159d07 has no READ COMMITTED.

**Fix.** A run that fails after it has read a newer version takes a later snapshot, and runs again if the catalog has changed. That also covers checks and index expressions.
