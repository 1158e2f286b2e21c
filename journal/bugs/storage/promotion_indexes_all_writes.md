# A new primary serves only after it has indexed all rows of its prepared and recently committed transactions

Found by a model's reading of the limits in src/datanode/README.md.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5
- Got: after an `UPDATE` of 6 million rows, the first write followed the primary's kill by 0.85 s. An earlier measurement on a heavily loaded machine was 2 to 3.5 s
for 10 million. By extrapolation, 10 s take 30 to 85 million rows. At about 250 bytes each, the default `query_memory_mb` of a host with 128 GB admits that many.
An outage above 10 s was not reproduced, for lack of memory.
- Cause: `TransactionTable::RestoreSlice()` inserted every inherited write into the overlay before the primary accepted a link.

Fix: for a transaction above 8 KiB, the promotion only records the key range of each 2 KiB of writes. `VersionOverlay` indexes a chunk when a lookup needs it,
and the others in slices while the primary serves. The same write then followed the kill by 0.16 s. Each figure is from one run.
The locks of transactions with 8 to 256 KiB of them added up in the same way. Beyond 4 MiB in total, they are deferred like those of larger transactions.

Cost: until all chunks are indexed, a lookup searches each such transaction, and no write set leaves the overlay. The pass that finds the ranges is still linear.

Test: `PromotionTest.NewPrimaryServesRowsThatItHasNotIndexed` checks reads, scans and locks during the indexing, but not the outage, because simulated work takes no time.
`PromotionTest.NewPrimaryServesBeforeItRestoresTheLocksOfManyMediumTransactions` covers the locks.
