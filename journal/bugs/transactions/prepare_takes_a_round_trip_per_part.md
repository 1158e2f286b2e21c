# A transaction that locks 405 rows gets no answer in 10 s

Found by seed 305121 of the SQL simulation at 67159d07, as "P5: a row stays locked". No row stayed locked: the transaction had all its locks after 0.13 s,
and had logged 381 of its 405 prepare parts at the deadline. That seed has a `lock_slice_count` of 1, and 26 ms per log entry.

Cause: a prepare waited for the replication of each part, however small, before it proposed the next.

Fix: up to 16 parts are replicated at once, while they have less than 32 KiB together. The window starts at one part and doubles per round trip, so faults still meet partly
replicated prepares. A full part of the default sizes exceeds the window, so a large prepare delays other commits no more than before.

Test: `PrepareTest.SmallPartsShareRoundTrips`.
