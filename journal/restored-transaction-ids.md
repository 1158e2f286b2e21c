# Transaction IDs after a restore

A restored cluster started at ID 1. A client that had lost its connection to the source asked `pg_xact_status` about a payment that the
backup lacks, and got `committed` as soon as the new cluster had used the same ID.

| Option | Result |
|---|---|
| Start at the backup's `xmax` | The lost transactions are exactly those above it. |
| Add an offset to IDs in SQL only | No protocol change, but views, hints and logs would have two kinds of ID. Not built. |
| Skip 2^40 | That is 13 days at a million IDs a second, less than the age of a monthly backup. Two restores of one backup also share their IDs. |
| Derive the skip from the time since the backup | Separates the two restores, but depends on clocks. |
| **Skip 2^48 plus a random number below 2^50** | Nine years at that rate. Two restores that issue 10^10 IDs each overlap with a probability of 2 * 10^-5. A chain of about 5,000 restores reaches the limit of 2^62. |

The cost: IDs are varints in rows and messages, so they take 7 or 8 bytes in a restored cluster, instead of 4 or 5 in one that has run for
hours. The effect on throughput was not measured.

The skip has no delta. A mirror's table has a slot for each new ID, and mirrors already accept a whole snapshot after a gap, so the manager
only empties its delta log.

The new cluster issues a few IDs before the skip, and the source has used those too. `pg_xact_status` therefore returns NULL for all IDs below
the end of the range, while nodes still get the real outcomes. The restore waits until `xmin` has passed the range, which also empties the coordinators' ID pools.

Wrong guess: that outcome retention needed no change. It kept the IDs above `xmax` - 2^35, so a skip made the manager forget the transactions that
had just finished. The random simulation, which skips IDs under load, reported that within 120 seeds. Retention now counts issued IDs.
