# Handing over when the store hangs

A data primary whose RocksDB hung kept its role, because only the log's flushes were watched. Reads that missed the cache, bulk loads, and
all prepares once 256 MiB of commits had queued, then waited without a bound. That broke the promise that writes resume within 10 s.

| Option | Verdict |
|---|---|
| Hand over when any job of the store runs for long | A flush or a checkpoint can take seconds while nobody waits for it, and a handover aborts the open transactions. Not built |
| Hand over when requests wait for long | When the members share a disk, or all stall under one bulk load, the role would circulate. Not built |
| Both conditions, and only to a standby whose write-back is not stalled | Chosen |

The primary's timeout is 4 s and a standby reports itself after 1 s, so in a common stall the standbys have spoken first. The time is counted in
timer intervals of the oldest running job: a paused process does not blame its store, and a queue of slow reads is no stall.
`StoreStallTest` has the three ways to wait and the two cases that must not hand over. Two mutations remove the two rules.

The first test was a row in `OutageTest`. It showed an outage of 31 ms, because all its rows were cached, so it proved nothing and was dropped.

Limits:

- A demoted primary joins its read threads. If one of them hangs, its loop stops before the request to campaign has left, and the standbys elect
  after their 1.4 s. This is from the code; the simulator's workers do not block.
- A slice of a scan can run for long at its low priority, so scans have [another rule](bugs/storage/scan_on_hung_store_causes_no_handover.md).
- Only the simulator has run this. No test hangs a real RocksDB apart from its log.

**The manager** needs no rule. It only saves its state in the background, so a hung save delays nothing (31 ms in `OutageTest`) while its log grows.
An outcome outside the page cache is [read on its worker](outcome-retention.md).

## Slow is not hung

Loading a 406 MB dump onto a busy disk made three of four primaries hand over, because one write-back job took more than 4 s.
A longer timeout would only move the limit, and break the 10 s. The time now restarts whenever a file operation completes that the job
makes or can be waiting for: its own reads, and the syncs and reads of flushes and compactions. One counter for the whole store was
rejected, because scans from the page cache would hide a hung write. A table file is also synced in steps that wait for each other
(`strict_bytes_per_sync`), since its one final `fdatasync` shows no progress.

A preloaded library limited the syncs of one primary's store to 2 MB/s during an `INSERT` of 48 MB, in three alternating runs each:

| | Handovers | Duration |
|---|---|---|
| f82de28 | 1, 1, 1 | 5.0 to 5.5 s, because the statement was retried on a fast standby |
| Counting progress | 0, 0, 0 | 18.0 to 18.1 s |
| Counting progress, with the syncs hung (one run) | 1 | 5.6 s |

So a primary whose store alone is slow now keeps its role, and the load runs at its speed. A slow disk also slows the log, which has its own rule.
The library's first version charged a file again when RocksDB reopened it to sync it, as one pause of 8 s, and one of three runs then handed over.

## A data primary that no coordinator reaches

The 3.5 s were the link's silence (2 to 2.5 s), then 1 s before a coordinator reported the primary, then a heartbeat. That second is for a new primary
that is not ready yet. After the loss of an open link it is now 250 ms, and the simulated outage fell from 3.0-3.3 s to 2.5 s. One run with real processes gave 2.9 s, against 3.5-3.7. The goal of 2 s needs a
shorter timeout on every link, whose heartbeats can be 1 s apart. That would turn short pauses into aborts, so it was left.
